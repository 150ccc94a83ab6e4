import type { HeldToken } from "./held-token.js";
import { Origins } from "./origins.js";
import { Recent } from "./recent.js";

export const HISTORY_HEADER = "Feedshift-History";
const MOST = 20_000;

/** What a gateway calls the cluster's history, which each restore changes. */
export interface History {
  /** It may be empty, or yet to come. */
  name?: string;
}

/** When a gateway told of a loss. */
export interface Moment {
  number: number;
  history: History;
}

/** When a token was last refused, and its refused reads whose reader the app has not named. */
interface Refusal {
  moment: Moment;
  presumed: Set<string>;
}

/**
 * The latest tokens with which a read was told of a loss. Each refusal counts for one reader, whom
 * the app names. Until it does, the reader is only presumed.
 */
export class RefusedTokens {
  readonly origins = new Origins();
  private readonly refusals = new Recent<Refusal>(MOST);
  private readonly heard = new Recent<Moment>(MOST);
  private moments = 0;

  now(headers: Headers): Moment {
    return { number: ++this.moments, history: { name: headers.get(HISTORY_HEADER) ?? "" } };
  }

  add(token: HeldToken, viewer: string, headers: Headers): void {
    const { moment, presumed } = this.refuse(token, headers);
    for (const read of this.book(token, viewer, moment)) {
      presumed.delete(read);
    }
  }

  /**
   * For a read with no viewer, which has an owner if it is of a home feed. With another's token,
   * either of the two may have read it.
   */
  presume(token: HeldToken, owner: string | undefined, headers: Headers): void {
    const { moment, presumed } = this.refuse(token, headers);
    if (owner === undefined || owner === token.holder) {
      for (const read of this.book(token, owner ?? "", moment)) {
        presumed.add(read);
      }
    }
  }

  /** The app's word replaces what was presumed. `probe` is for a read in another process. */
  name(token: HeldToken, reader: string, probe: (token: string) => History): void {
    const known = this.refusals.get(`${token}`);
    if (known) {
      for (const read of known.presumed) {
        this.heard.delete(read);
      }
      known.presumed.clear();
      this.book(token, reader, known.moment);
    } else if (this.origins.isNeeded) {
      this.book(token, reader, { number: ++this.moments, history: probe(token.text) });
    }
  }

  /**
   * Whether a read has told of all that was lost by that moment. One from before a further restore
   * has not. Without a viewer, it asks for a read whose reader is unknown.
   */
  covers(found: Moment, token: string, viewer = ""): boolean {
    const refused = this.heard.get(`${viewer} ${token}`);
    return (
      refused !== undefined &&
      (refused.number > found.number ||
        !refused.history.name ||
        !found.history.name ||
        refused.history.name === found.history.name)
    );
  }

  private refuse(token: HeldToken, headers: Headers): Refusal {
    const presumed = this.refusals.get(`${token}`)?.presumed ?? new Set<string>();
    const refusal = { moment: this.now(headers), presumed };
    this.refusals.touch(`${token}`, refusal);
    return refusal;
  }

  private book(token: HeldToken, reader: string, moment: Moment): string[] {
    // A renewed token may have been passed on, so it does not show who read.
    const origin = reader === "" ? token.text : this.origins.of(token);
    const reads = [`${reader} ${token.text}`, `${reader} ${origin}`];
    for (const read of reads) {
      this.heard.touch(read, moment);
    }
    return reads;
  }
}
