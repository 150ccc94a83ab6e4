import { CHAINS_HEADER, Chains } from "./chains.js";
import { type Line, lineOf } from "./encoding.js";
import { conflict, RefusedError, UnavailableError } from "./errors.js";
import type { RefusedTokens } from "./refused-tokens.js";
import type { Transport } from "./transport.js";
import type { Event } from "./types.js";
import { MAX_EVENTS } from "./write-size.js";

const MOST_QUEUED = 100_000;

interface Pending extends Line {
  resolve(token: string): void;
  reject(error: unknown): void;
}

/**
 * Gathers many users' events into few requests, in the order they were added. One request is in
 * flight, and the next takes all that came meanwhile, so a lone event is never held back.
 */
export class Batcher {
  private readonly chains: Chains;
  private readonly queue: Pending[] = [];
  private sending?: Promise<void>;

  constructor(
    private readonly transport: Transport,
    refused: RefusedTokens,
  ) {
    this.chains = new Chains(refused);
  }

  /**
   * Once the event is durable, gives a session token that includes it and its actor's earlier
   * events from this batcher. An invalid or conflicting event fails only its own promise.
   */
  add(event: Event): Promise<string> {
    return new Promise((resolve, reject) => {
      if (this.queue.length >= MOST_QUEUED) {
        throw new UnavailableError(`${MOST_QUEUED} events are queued, so this one was not sent`);
      }
      this.queue.push({ ...lineOf(event), resolve, reject });
      // It starts after the caller's own turn, so that a loop of calls shares one request.
      this.sending ??= Promise.resolve().then(() => this.sendAll());
    });
  }

  /** Waits until every event that was added has its outcome. */
  async flush(): Promise<void> {
    while (this.sending) {
      await this.sending;
    }
  }

  private async sendAll(): Promise<void> {
    while (this.queue.length > 0) {
      for (let batch = this.queue.splice(0, MAX_EVENTS); batch.length > 0;) {
        batch = await this.send(batch);
      }
    }
    this.sending = undefined;
  }

  /** Makes one request, and returns the events that still lack their outcome. */
  private async send(batch: Pending[]): Promise<Pending[]> {
    try {
      const header = [CHAINS_HEADER, this.chains.heads()] as const;
      const { answer, sent } = await this.transport.writeFirst(batch, header);
      const saved = batch.slice(0, sent);
      for (const position of answer.receipt(0).conflicts) {
        saved[position]?.reject(conflict());
      }
      const tokens = this.chains.saved(answer.headers, new Set(saved.map(({ actor }) => actor)));
      for (const pending of saved) {
        pending.resolve(tokens.get(pending.actor) ?? "");
      }
      return batch.slice(sent);
    } catch (error) {
      const named = error instanceof RefusedError ? error.positions : [];
      const invalid = new Set(named.flatMap((position) => batch[position] ?? []));
      const failed = invalid.size > 0 ? invalid : new Set(batch);
      for (const pending of failed) {
        pending.reject(error instanceof RefusedError && invalid.size > 0 ? error.at([0]) : error);
      }
      return batch.filter((pending) => !failed.has(pending));
    }
  }
}
