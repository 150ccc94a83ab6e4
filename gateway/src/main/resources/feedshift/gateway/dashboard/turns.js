// Lets a browser's tabs take turns at a poll. They share six connections to the gateway, and polls
// of a silent data center would fill them all. Web Locks would do, but they need HTTPS.

import { TIMEOUT_MS } from "./api.js";

const RETRY_MS = 50;
const held = new Set();

function release(key) {
  if (held.delete(key)) localStorage.removeItem(key);
}

/** Runs `ask` once no other tab is asking under this name. A crashed tab's turn lapses. */
export async function inTurn(name, ask) {
  const key = `feedshift-turn-${name}`;
  while (Math.abs(Date.now() - localStorage.getItem(key)) < TIMEOUT_MS) {
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
  localStorage.setItem(key, Date.now());
  held.add(key);
  try {
    return await ask();
  } finally {
    release(key);
  }
}

addEventListener("pagehide", () => held.forEach(release));
