import type { Transport } from "./transport.js";
import type { WatchedCounters } from "./types.js";

/** A gateway sends a heartbeat every 15 seconds. */
const LONGEST_SILENCE_MS = 25_000;
const LONGEST_PAUSE_MS = 500;

/** Gives the counters of each server-sent event, and goes on at another gateway if one fails. */
export async function* watch(
  transport: Transport,
  path: string,
  session: string,
  signal?: AbortSignal,
): AsyncGenerator<WatchedCounters, void> {
  while (!signal?.aborted) {
    for await (const event of eventsOf(await transport.open(path, session), signal)) {
      const data = /^data: (.*)$/m.exec(event)?.[1];
      if (data !== undefined) {
        session = /^id: (.*)$/m.exec(event)?.[1] ?? session;
        yield JSON.parse(data);
      }
    }
    // All of a failed gateway's watchers would otherwise return at the same moment.
    const pauseMs = signal?.aborted ? 0 : Math.random() * LONGEST_PAUSE_MS;
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

/** The whole events of a body, until it ends, breaks off or stays silent. */
async function* eventsOf(body: ReadableStream<Uint8Array>, signal?: AbortSignal) {
  const reader = body.getReader();
  const decoder = new TextDecoder();
  const close = () => void reader.cancel().catch(() => {});
  signal?.addEventListener("abort", close);
  try {
    for (let rest = ""; !signal?.aborted;) {
      const timer = setTimeout(close, LONGEST_SILENCE_MS);
      const chunk = await reader.read().catch(() => undefined);
      clearTimeout(timer);
      if (!chunk?.value) {
        return;
      }
      const events = (rest + decoder.decode(chunk.value, { stream: true })).split("\n\n");
      rest = events.pop() ?? "";
      yield* events;
    }
  } finally {
    signal?.removeEventListener("abort", close);
    close();
  }
}
