// What each command does to a shard, as the operator is told before it is sent.
//
// A command is sent only for the shards that one of its effects fits, and the first that fits names
// the shard. An effect with `asks` needs a confirmation. `otherwise` says why none may fit.
// `refusal` says why a data center would not take the command at all.
// Under an open dialog, a shard may pass from one effect to another of the same `kind`.

import { isOnWayBack } from "./datacenter.js";

const isIn = (shard, ...states) => states.includes(shard.state);
const isHeld = (shard) => shard.goal === "ready" || shard.goal === "stopped";
const needsStart = (shard) => isIn(shard, "idle", "failed") || shard.goal === "list";
const isFailedAndPaused = (shard) => isIn(shard, "failed") && shard.paused;
const CALLS_OFF = "This calls off the rollback of these shards, which stay on the row store.";
const FREES_PAUSED = "This frees the row copies that failed their verification. These shards are paused, and are copied again only after Resume.";
const lacksListCopy = (shard, dc) => shard.serving === "list" && dc.liveCopies(shard, "list") === 0;
/** Control names the flag wherever it would end a wait. */
const awaitsTrust = (shard) => shard.detail.includes("--trust-list");

const WAY_BACK_WARNINGS = [
  {
    fits: (shard, dc) => shard.serving === "row" && dc.liveCopies(shard, "list") === 0 && dc.isWayBackDown,
    text: "Careful: a list node is down. The shards that it holds stay on the row store until it has started and rebuilt them.",
  },
  {
    fits: (shard, dc) => lacksListCopy(shard, dc) && !shard.mismatch,
    text: "Careful: these have no live list copy, so their reads fail, and a rollback does not end that. Their finished row copies are kept until a list copy is live. Cut over lets those serve instead.",
  },
  { fits: (shard, dc) => dc.liveCopies(shard, "list") === 1, text: "This leaves each of these with one live copy." },
];

const ROLLBACK = {
  refusal: (dc) => dc.whyNoWayBack,
  effects: [
    {
      fits: (shard) => isIn(shard, "finished"),
      asks: "This rebuilds the list copies of these shards from the log, which needs the list nodes, and then frees their row copies.",
    },
    {
      fits: (shard) => !isIn(shard, "idle") && shard.goal !== "list",
      asks: "This returns these shards to the list store and frees their row copies. A later start copies them again.",
    },
  ],
  warnings: [
    ...WAY_BACK_WARNINGS,
    { fits: awaitsTrust, text: "The list copies of these differ from their row copies. Their rollback waits until they agree, unless you trust the list." },
  ],
  otherwise: "these shards are on the list store, or on their way back",
};

export const ACTIONS = {
  start: {
    effects: [
      { fits: (shard) => shard.serving === "row" && shard.goal === "list", asks: CALLS_OFF },
      { fits: isFailedAndPaused, asks: FREES_PAUSED },
      {
        fits: (shard) => shard.paused && needsStart(shard),
        asks: "These shards are paused. They are copied, verified and cut over only after Resume.",
      },
      {
        fits: (shard) => isIn(shard, "failed"),
        asks: "This frees the row copies that failed their verification, copies these shards again and cuts them over.",
      },
      { fits: needsStart, asks: "This copies these shards to the row store, verifies them and cuts them over." },
    ],
    otherwise: "these shards are started already. Cut over lifts a hold",
  },
  hold: {
    sends: { action: "start", fields: { cutover: false } },
    effects: [
      { fits: isFailedAndPaused, asks: FREES_PAUSED },
      {
        fits: (shard) => isIn(shard, "failed"),
        asks: "This frees the row copies that failed their verification, copies these shards again and holds them at ready.",
      },
      { fits: (shard) => shard.serving === "list" && !isHeld(shard) },
    ],
    otherwise: "these shards are held already, or on the row store",
  },
  pause: {
    effects: [{ fits: (shard) => !shard.paused }],
    notes: [{ fits: isOnWayBack, text: "does not stop the rollback of shards" }],
    otherwise: "these shards are paused already",
  },
  resume: {
    effects: [
      { fits: (shard) => shard.goal === "stopped", asks: "This lifts the stop, so these shards cut over." },
      {
        fits: (shard) => shard.paused && shard.goal === "finished" && isIn(shard, "moved"),
        asks: "This frees the list copies of these shards, since a finish waits for them.",
      },
      {
        fits: (shard) => shard.paused && shard.serving === "list" && !isHeld(shard) && !needsStart(shard),
        asks: "These shards go on, and cut over once they are verified.",
      },
      { fits: (shard) => shard.paused },
    ],
    otherwise: "none of these shards is paused or stopped",
  },
  verify: {
    effects: [{ fits: (shard) => isIn(shard, "ready", "failed", "moved", "finished") }],
    otherwise: "none of these shards has row copies at rest",
  },
  cutover: {
    effects: [
      {
        fits: (shard) => shard.serving === "row" && isIn(shard, "rolling_back") && (shard.goal === "list" || isHeld(shard)),
        asks: CALLS_OFF,
      },
      {
        fits: (shard, dc) => isIn(shard, "rolling_back") && shard.goal === "list" && lacksListCopy(shard, dc),
        asks: "This calls off the rollback of these shards. They have no live list copy, so their row copies take over once they agree.",
      },
      {
        fits: (shard) => shard.paused && isHeld(shard),
        asks: "This lifts the hold on these shards. They are paused, and cut over only after Resume.",
      },
      {
        kind: "lifts the hold",
        // A data center on release 0.1.0 gives no goal.
        fits: (shard) => isIn(shard, "ready") && (isHeld(shard) || !shard.goal),
        asks: "This hands these shards to the row store, if their copies still agree.",
      },
      { kind: "lifts the hold", fits: isHeld, asks: "This lifts the hold on these shards, which cut over once they are verified." },
    ],
    otherwise: "none of these shards is held or stopped. Start begins a move",
  },
  finish: {
    effects: [
      {
        fits: (shard) => isIn(shard, "moved") && shard.goal !== "finished",
        asks: "This frees the list copies of these shards. A later rollback must first rebuild them from the log.",
      },
    ],
    warnings: [
      { fits: (shard, dc) => dc.liveCopies(shard, "row") < 2, text: "Careful: these have fewer than two live row copies." },
      { fits: (shard) => shard.paused, text: "These are paused, and keep their list copies until Resume." },
      { fits: (shard) => shard.mismatch, text: "The copies of these differ, so their list copies stay until they pass a verification." },
    ],
    otherwise: "none of these shards is on the row store and still to be finished",
  },
  rollback: ROLLBACK,
  trust: {
    ...ROLLBACK,
    sends: { action: "rollback", fields: { trust_list: true } },
    effects: [
      {
        fits: awaitsTrust,
        asks: "Careful: the list copies of these shards differ from their row copies. This lets them serve as they are, right or wrong, and frees the row copies.",
      },
      ...ROLLBACK.effects,
    ],
    warnings: [...WAY_BACK_WARNINGS, { fits: (shard) => shard.serving === "row", text: "If no row copy of these is live, their list copies serve and are never compared." }],
  },
};
