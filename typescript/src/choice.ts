import { FULL_WEIGHT, type Gateway, type Traffic } from "./gateway.js";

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

/**
 * Each gateway is preferred for as large a share of the calls as its weight says. This client may
 * reach too few of them, or have old news. It then uses others too, so that they can carry the load.
 */
function ranked(side: Gateway[], traffic: Traffic, turn: number): Gateway[] {
  const meant = side.filter((gateway) => gateway.isMeantFor(traffic));
  const needed = Math.max(1, meant.length - Math.max(1, Math.floor(meant.length / 3)));
  const up = side.filter((gateway) => !gateway.isShunned);
  const willing = up.filter((gateway) => gateway.weights[traffic] > 0);
  const unwilling = up.filter((gateway) => !willing.includes(gateway));
  const lacking = Math.max(0, needed - willing.length);
  const recalled = unwilling.filter((gateway) => meant.includes(gateway)).slice(0, lacking);
  const drafted = recalled.length < lacking ? unwilling : recalled;
  const weight = (gateway: Gateway) =>
    drafted.includes(gateway) ? FULL_WEIGHT : gateway.weights[traffic];
  const heaviest = Math.max(1, ...up.map(weight));
  const preferred = up.filter((gateway) => Math.random() * heaviest < weight(gateway));
  const rest = side.filter((gateway) => !preferred.includes(gateway));
  const passedOver = rest.filter((gateway) => weight(gateway) > 0 || meant.includes(gateway));
  const others = rest.filter((gateway) => !passedOver.includes(gateway));
  const now = performance.now();
  const cost = (gateway: Gateway) =>
    traffic === "reads" ? gateway.expectedReadMs(now) : gateway.openWrites;
  return [preferred, passedOver, others].flatMap((rank) => {
    const first = turn % rank.length;
    return [...rank.slice(first), ...rank.slice(0, first)].sort((a, b) => cost(a) - cost(b));
  });
}
