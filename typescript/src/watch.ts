import type { Answer } from "./answer.js";
import type { HeldToken } from "./held-token.js";
import type { OpenEvents } from "./open-events.js";
import type { Transport } from "./transport.js";
import type { WatchedCounters } from "./types.js";
import { sleep, unlessAborted } from "./waits.js";

const CHECK_EVERY_MS = 1000;
const LONGEST_PAUSE_MS = 500;

/** A session that only the other data center can serve tries its own less and less often. */
const LONGEST_STAY_MS = 16_000;

/** What a watch needs of its session, so that each event counts as one of that session's reads. */
export interface WatchedSession {
  /** How many of the app's reads and writes have ended. */
  endedCalls(): number;
  tokenAfterEarlierCalls(): Promise<HeldToken>;
  /** Throws the refusal as a read's, unless it is of a token that has been replaced since. */
  throwUnlessOutdated(sent: HeldToken, answer: Answer): void;
  /** Takes in an event's id, in the place of an earlier token that it includes. */
  saw(included: string, id: string): Promise<void>;
}

/** Gives the newest counters of an open answer, and goes on at another gateway if one fails. */
export async function* watch(
  transport: Transport,
  path: string,
  session: WatchedSession,
  signal?: AbortSignal,
): AsyncGenerator<WatchedCounters, void> {
  let events: OpenEvents | undefined;
  const close = () => events?.close();
  signal?.addEventListener("abort", close);
  try {
    for (let stayMs = 0; !signal?.aborted; close()) {
      const calls = session.endedCalls();
      // It keeps no turn while it tries the gateways, so the session can write while reads are down.
      const sent = await unlessAborted(session.tokenAfterEarlierCalls(), signal);
      const opened = await transport.open(path, sent.text, signal);
      events = opened.events;
      if (!events) {
        session.throwUnlessOutdated(sent, opened.answer);
        continue;
      }
      stayMs = events.isAbroad ? Math.min(2 * stayMs + CHECK_EVERY_MS, LONGEST_STAY_MS) : 0;
      const staysUntil = events.isAbroad ? performance.now() + stayMs : Infinity;
      const mayGoHome = () => performance.now() > staysUntil && transport.hasReadyGatewayNear();
      yield* countersOf(events, sent.text, calls, session, mayGoHome, signal);
    }
  } catch (error) {
    if (!signal?.aborted) {
      throw error;
    }
  } finally {
    signal?.removeEventListener("abort", close);
    close();
  }
}

/** It ends when another answer is to be opened. */
async function* countersOf(
  events: OpenEvents,
  included: string,
  callsBeforeOpen: number,
  session: WatchedSession,
  mayGoHome: () => boolean,
  signal?: AbortSignal,
): AsyncGenerator<WatchedCounters, void> {
  for (let isFirst = true; !events.isOver;) {
    if (signal?.aborted || events.isLongOver || mayGoHome()) {
      return;
    }
    const event = await events.take(CHECK_EVERY_MS);
    if (event) {
      if (!isFirst && session.endedCalls() !== callsBeforeOpen) {
        return; // Its gateway does not know what the session's later calls wrote or saw.
      }
      isFirst = false;
      await unlessAborted(session.saw(included, event.id), signal);
      included = event.id;
      yield JSON.parse(event.data);
    }
  }
  // All of a failed gateway's watchers would otherwise return at the same moment.
  await sleep(Math.random() * LONGEST_PAUSE_MS, signal);
}
