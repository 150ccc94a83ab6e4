import { HISTORY_HEADER, type History } from "./refused-tokens.js";
import type { Transport } from "./transport.js";

const PATH = "/v1/restaurants/0/rating";

/** A later answer may come from after a further restore. */
const PATIENCE_MS = 10_000;

/**
 * Learns the cluster's history for a 409 that another process got, by repeating the refused read.
 * Without it, that 409 would count for all that a further restore loses.
 */
export class HistoryProbe {
  private latest?: History;

  constructor(private readonly transport: Transport) {}

  /** It does not wait. All who ask while a read is under way share it. */
  ask(token: string): History {
    if (this.latest && this.latest.name === undefined) {
      return this.latest;
    }
    const history: History = {};
    const end = (name = "unanswered") => {
      history.name ??= name;
      clearTimeout(timer);
    };
    const timer = setTimeout(() => end(), PATIENCE_MS);
    this.transport.read(PATH, token).then(
      (answer) => end(answer.headers.get(HISTORY_HEADER) ?? ""),
      () => end(),
    );
    this.latest = history;
    return history;
  }
}
