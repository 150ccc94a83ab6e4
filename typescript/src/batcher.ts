import { CHAINS_HEADER, Chains } from "./chains.js";
import { type Line, lineOf } from "./encoding.js";
import { conflict, RefusedError, UnavailableError } from "./errors.js";
import { HeldToken } from "./held-token.js";
import { RefusedTokens } from "./refused-tokens.js";
import { SetAside } from "./set-aside.js";
import type { IfArchiveIsDown, Transport } from "./transport.js";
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
  private readonly aside = new SetAside<Pending>();
  private readonly waits = new Set<Promise<void>>();
  private queue: Pending[] = [];
  private patient?: Batcher;
  private sending?: Promise<void>;

  constructor(
    private readonly transport: Transport,
    refused: RefusedTokens,
    private readonly ifDown: IfArchiveIsDown = "return",
  ) {
    this.chains = new Chains(refused);
  }

  /**
   * Once the event is durable, gives a session token that includes it and its actor's earlier
   * events from this batcher. An invalid or conflicting event fails only its own promise.
   */
  add(event: Event): Promise<string> {
    return new Promise((resolve, reject) => {
      if (this.queue.length + this.aside.size >= MOST_QUEUED) {
        throw new UnavailableError(`${MOST_QUEUED} events are queued, so this one was not sent`);
      }
      this.enqueue({ ...lineOf(event), resolve, reject });
    });
  }

  /** Waits until every event that was added has its outcome. */
  async flush(): Promise<void> {
    while (this.sending || this.waits.size > 0) {
      await Promise.all([this.sending, ...this.waits]);
    }
  }

  private enqueue(pending: Pending): void {
    this.queue.push(pending);
    this.wake();
  }

  private wake(): void {
    // It starts after the caller's own turn, so that a loop of calls shares one request.
    this.sending ??= Promise.resolve().then(() => this.sendAll());
  }

  private async sendAll(): Promise<void> {
    while (this.queue.length > 0) {
      for (let batch = this.aside.sift(this.queue.splice(0, MAX_EVENTS)); batch.length > 0;) {
        batch = await this.send(batch);
      }
    }
    this.sending = undefined;
  }

  /** Makes one request, and returns the events that are still to be sent. */
  private async send(batch: Pending[]): Promise<Pending[]> {
    let concerned = batch;
    try {
      const header = [CHAINS_HEADER, this.chains.heads()] as const;
      const { answer, sent } = await this.transport.writeFirst(batch, header, this.ifDown);
      if (answer.needsArchive) {
        return this.setAside(batch, sent);
      }
      const saved = batch.slice(0, sent);
      concerned = saved;
      for (const position of answer.receipt(saved, 0).conflicts) {
        saved[position]?.reject(conflict());
      }
      const tokens = this.chains.saved(answer.headers, new Set(saved.map(({ actor }) => actor)));
      for (const pending of saved) {
        pending.resolve(new HeldToken(tokens.get(pending.actor) ?? "", pending.actor).toString());
      }
      return batch.slice(sent);
    } catch (error) {
      const named = error instanceof RefusedError ? error.positions : [];
      const invalid = new Set(named.flatMap((position) => batch[position] ?? []));
      const failed = invalid.size > 0 ? invalid : new Set(concerned);
      for (const pending of failed) {
        pending.reject(error instanceof RefusedError && invalid.size > 0 ? error.at([0]) : error);
      }
      return batch.filter((pending) => !failed.has(pending));
    }
  }

  /** Takes the oldest events' actors out of the batch, and returns the rest. */
  private setAside(batch: Pending[], sent: number): Pending[] {
    const actors = this.aside.addOldest(batch.slice(0, sent));
    const rest = this.aside.sift(batch);
    for (const actor of actors) {
      const wait: Promise<void> = this.waitForArchive(actor).finally(() => this.waits.delete(wait));
      this.waits.add(wait);
    }
    return rest;
  }

  /**
   * Hands an actor's events to a second batcher, which waits in this one's place. Those that it
   * saves are sent once more, since only this batcher's tokens include the actor's earlier events.
   */
  private async waitForArchive(actor: string): Promise<void> {
    this.patient ??= new Batcher(this.transport, new RefusedTokens(), "stay near");
    const { patient } = this;
    const failed = new Set<Pending>();
    const tries = this.aside.of(actor).map((pending) =>
      new Promise((resolve, reject) => patient.enqueue({ ...pending, resolve, reject })).catch(
        (error) => {
          failed.add(pending);
          pending.reject(error);
        },
      ),
    );
    await Promise.all(tries);
    const left = this.aside.release(actor).filter((pending) => !failed.has(pending));
    this.queue = left.concat(this.queue);
    this.wake();
  }
}
