import { Batcher } from "./batcher.js";
import { digits, withQuery } from "./encoding.js";
import { RefusedTokens } from "./refused-tokens.js";
import { held, Session, type SessionOptions } from "./session.js";
import { type Options, Transport } from "./transport.js";
import type { Id, StreamOptions, StreamPage } from "./types.js";

export type { Comments } from "./comments.js";
export { FeedshiftError, RefusedError, UnavailableError } from "./errors.js";
export type { Feed, Refresh } from "./feed.js";
export type { PageOptions } from "./paging.js";
export type * from "./types.js";
export type { Users } from "./users.js";
export type { Batcher, Options, Session, SessionOptions };

/** A client of one cluster. Keep one for the whole app, since it learns which gateways are quick. */
export class Feedshift {
  private readonly transport: Transport;
  private readonly refused = new RefusedTokens();

  constructor(options: Options) {
    this.transport = new Transport(options);
  }

  /** A session, such as one user's visit. */
  session(options: SessionOptions = {}): Session {
    return new Session(this.transport, this.refused, options);
  }

  /** The saved events after `start`, `now` or a page's position. It needs a read or admin token. */
  async stream(after: string, options: StreamOptions = {}): Promise<StreamPage> {
    const { types, part, limit, waitSeconds: wait } = options;
    const query = { after, types: types?.join(","), part: part?.join("/"), limit, wait };
    return (await this.transport.poll(withQuery("/v1/stream", query), 1000 * (wait ?? 0))).expect();
  }

  batcher(): Batcher {
    return new Batcher(this.transport, this.refused);
  }

  /**
   * Tells this client's batchers that it was this user whose read got status 409, so that their later
   * tokens no longer report that loss. It takes the `lossReport` of that read's error, from any process.
   */
  noteLossHeard(user: Id, lossReport: string): void {
    const [token = "", history] = (lossReport ?? "").split(" ");
    this.refused.name(held(token), digits(user), history);
  }
}
