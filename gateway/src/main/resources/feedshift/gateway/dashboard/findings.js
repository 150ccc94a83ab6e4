// What an operator must know at a glance about one data center, worst first.

import { isHeldByPause, isOnWayBack, PAGE_LIMIT_MS } from "./datacenter.js";
import { duration, ranges, share } from "./dom.js";

const LAG_LIMIT_MS = 1500;
const NEARLY_FULL = 0.85;
const MOST_NAMES = 5;
const LACKS_COPIES = /^cutover needs/;

/** Each has a `kind` that stays the same while it lasts, a `tone`, a `headline` and a `text`. */
export function findings(dc) {
  if (dc.isAbandoned) return [finding("bad", "abandoned", "Abandoned", wayBackFromAbandon(dc))];
  if (dc.isStale) {
    const silence = finding("bad", "silent", "No news", `for ${duration(dc.silentMs / 1000)}: ${dc.whySilent}.`);
    return [...(dc.hasGateway ? aboutFailures(dc, " at one gateway") : []), silence, ...(dc.knowsNodes ? aboutNodes(dc, "bad") : [])];
  }
  if (!dc.status) return [];
  const all = [...aboutHeldEvents(dc), ...aboutListStore(dc), ...aboutFailures(dc, ""), ...aboutDelays(dc), ...aboutShards(dc), ...aboutNodes(dc, "warn")];
  return all.length > 0 ? all : [allIsWell(dc.status)];
}

export const wayBackFromAbandon = ({ name }) =>
  `The other data center goes on without the ${name}. To bring it back, start its nodes and run: feedshift refill --dc ${name}`;

const finding = (tone, kind, headline, text) => ({ tone, kind, headline, text });

function* aboutHeldEvents({ status: { abandoned, held_back } }) {
  if (held_back > 0) {
    const text = `${held_back} events of the ${abandoned} wait for earlier ones. If those are gone for good, run: feedshift abandon --show-rest`;
    yield finding("warn", "held-back", "Events are held back", text);
  }
}

function* aboutListStore(dc) {
  const { refusal, fullness, kept_fullness, given_up } = dc.status.list_store ?? {};
  if (refusal) {
    yield finding("bad", "list-full", "The list store is full", `Writes get 503: ${refusal}.`);
  } else if (fullness >= 1) {
    yield finding("warn", "list-filling", "The list store overflows onto its disk", `It is at ${share(fullness)} of its memory. Pages may be slower, and it refuses writes at about twice its memory.`);
  } else if (fullness >= NEARLY_FULL) {
    yield finding("warn", "list-filling", "The list store is nearly full", `It is at ${share(fullness)}, and overflows onto its disk at 100%.`);
  }
  if (given_up?.length > 0) {
    const text = `Shards ${ranges(given_up)}: their list copies do not fit, so a rollback waits until their list nodes have more memory.`;
    yield finding("bad", "no-way-back", "No way back", text);
  } else if (kept_fullness >= NEARLY_FULL) {
    const text = `The list store is at ${share(kept_fullness)}, and at 100% gives up the copies of moved shards.`;
    yield finding("warn", "way-back", "The way back is at risk", text);
  }
}

function* aboutFailures(dc, where) {
  const { requests } = dc.status;
  for (const [kind, headline] of [["reads", "Reads fail"], ["writes", "Writes fail"]]) {
    const failed = requests?.[`failed_${kind}`];
    if (failed > 0) {
      const text = `${share(failed / requests[kind])} of ${kind}${where} got 429 or 5xx in the last 5 s.`;
      yield finding(failed / requests[kind] > 0.001 ? "bad" : "warn", `failed-${kind}`, headline, text);
    }
  }
}

function* aboutDelays(dc) {
  const { lag_ms, behind_seconds } = dc.status;
  if (dc.usualPageP99 > PAGE_LIMIT_MS) {
    yield finding("bad", "slow", "Pages are slow", `p99 is ${dc.usualPageP99.toFixed(1)} ms, over the limit of ${PAGE_LIMIT_MS}.`);
  }
  if (lag_ms > LAG_LIMIT_MS) {
    yield finding("bad", "lag", "Events show late", `The stores trail by ${duration(lag_ms / 1000)}.`);
  }
  if (behind_seconds) {
    yield finding("warn", "parted", "Reads are behind", `They may lack what the other data center saved in the last ${duration(behind_seconds)}.`);
  }
}

const SHARD_RULES = [
  {
    is: ["bad", "unserved", "No live copy"],
    fits: (shard, dc) => dc.servingCopies(shard) === 0,
    text: () => "Their reads fail.",
  },
  { is: ["bad", "mismatch", "Copies differ"], fits: (shard) => shard.mismatch, text: (shard) => shard.mismatch },
  {
    is: ["bad", "stopped", "Cutovers have stopped"],
    fits: (shard) => shard.goal === "stopped" || shard.detail.startsWith("cutovers have stopped"),
    text: () => "Control stopped them for a mismatch or a slow row store. Cut over or Resume goes on.",
  },
  { is: ["bad", "blocked", "Stuck"], fits: (shard) => shard.blocked, text: (shard) => shard.detail },
  {
    is: ["bad", "one-copy", "One live copy"],
    fits: (shard, dc) => dc.isDownToOneCopy(shard),
    text: () => "One more fault stops their reads.",
  },
  {
    is: ["warn", "slow-rows", "Cutovers are held back"],
    // Sound copies can trail for a moment after their digests, which is no reason to warn.
    fits: (shard, dc) => /^(cutover is held|sent back)/.test(shard.detail) || [shard.detail, dc.earlierDetail(shard)].every((detail) => LACKS_COPIES.test(detail)),
    text: (shard) => shard.detail,
  },
  {
    is: ["warn", "hold", "Held"],
    fits: (shard) => shard.goal === "ready",
    text: () => "They stay on the list store until Cut over.",
  },
  {
    is: ["warn", "paused", "Paused"],
    fits: isHeldByPause,
    text: () => "They neither move on nor finish until Resume.",
  },
  {
    is: ["warn", "unpaused-rollback", "Going back in spite of the pause"],
    fits: (shard) => shard.paused && isOnWayBack(shard),
    text: () => "A pause does not stop a rollback, which ends by freeing the row copies. Cut over calls it off while they serve.",
  },
];

function* aboutShards(dc) {
  for (const { is, fits, text } of SHARD_RULES) {
    const shards = dc.status.shards.filter((shard) => fits(shard, dc));
    if (shards.length > 0) yield finding(...is, `Shards ${ranges(shards.map((shard) => shard.shard))}: ${dc.say(text(shards[0]))}`);
  }
}

function* aboutNodes({ nodes }, tone) {
  const troubles = [
    ["down", "Nodes are down", "Start ", (node) => !node.up && node.isNeeded],
    ["behind", "Nodes are not ready", "", (node) => node.up && !node.ready],
  ];
  for (const [kind, headline, advice, fits] of troubles) {
    const names = nodes.filter(fits).map((node) => node.name);
    const more = names.length > MOST_NAMES ? ` and ${names.length - MOST_NAMES} more` : "";
    if (names.length > 0) yield finding(tone, kind, headline, advice + names.slice(0, MOST_NAMES).join(", ") + more);
  }
}

function allIsWell({ requests }) {
  if (!requests) return finding("warn", "older", "Older release", "It does not report failed requests or holds.");
  const isIdle = requests.reads + requests.writes === 0;
  return finding("good", "well", "All is well", isIdle ? "There is no traffic." : "No request failed in the last 5 s.");
}
