// Lets a browser's tabs take turns at a poll. They share six connections to the gateway, and polls
// of a silent data center would fill them all. Web Locks would do, but they need HTTPS.

import { TIMEOUT_MS } from "./api.js";

const SETTLE_MS = 50;
const TAB = String(Math.random());
const keys = new Set();

const settle = () => new Promise((resolve) => setTimeout(resolve, SETTLE_MS));

/** The tab whose turn it is, if any. A crashed tab's turn lapses. */
function holder(key) {
  const [tab, since] = (localStorage.getItem(key) ?? "").split(" ");
  return Math.abs(Date.now() - since) < TIMEOUT_MS ? tab : null;
}

function release(key) {
  if (holder(key) === TAB) localStorage.removeItem(key);
}

/** Runs `ask` once no other tab is asking under this name. */
export async function inTurn(name, ask) {
  const key = `feedshift-turn-${name}`;
  keys.add(key);
  do {
    if (!holder(key)) localStorage.setItem(key, `${TAB} ${Date.now()}`);
    await settle(); // several tabs may have written at once, and the last one wins
  } while (holder(key) !== TAB);
  try {
    return await ask();
  } finally {
    release(key);
  }
}

addEventListener("pagehide", () => keys.forEach(release));
