import type { Gateway, Traffic } from "./gateway.js";

/**
 * The order in which a call tries the gateways: the near ones, then the other data center's, and
 * last those that failed a moment ago. Equals take turns as `turn` rises.
 */
export function inOrder(gateways: readonly Gateway[], traffic: Traffic, turn: number): Gateway[] {
  const all = [true, false].flatMap((isNear) => {
    const side = gateways.filter((gateway) => gateway.isNear === isNear);
    return ranked(side, traffic, turn);
  });
  return all.toSorted((a, b) => Number(a.isShunned) - Number(b.isShunned));
}

/** At most a third of the gateways of a kind are left out, so that the rest can carry the load. */
function ranked(side: Gateway[], traffic: Traffic, turn: number): Gateway[] {
  const meant = side.filter((gateway) => gateway.takes(traffic));
  const up = meant.filter((gateway) => !gateway.isShunned);
  const needed = Math.max(1, meant.length - Math.max(1, Math.floor(meant.length / 3)));
  const passedOver = up
    .filter((gateway) => gateway.asksToBeAvoided)
    .slice(0, Math.max(0, up.length - needed));
  const usable = up.length < needed ? side : meant;
  const preferred = usable.filter((gateway) => !passedOver.includes(gateway));
  const others = side.filter((gateway) => !usable.includes(gateway));
  const now = performance.now();
  const cost = (gateway: Gateway) =>
    traffic === "reads" ? gateway.expectedReadMs(now) : gateway.openWrites;
  return [preferred, passedOver, others].flatMap((rank) => {
    const first = turn % rank.length;
    return [...rank.slice(first), ...rank.slice(0, first)].sort((a, b) => cost(a) - cost(b));
  });
}
