import type { HeldToken } from "./held-token.js";
import { Origins } from "./origins.js";
import { Recent } from "./recent.js";

const HISTORY_HEADER = "Feedshift-History";
const MOST = 20_000;

/** The number of an answer to another process, which may have come at any time. */
const ELSEWHERE = 0;

/** When a gateway told of a loss. */
export interface Moment {
  /** Its place among this client's answers. */
  number: number;
  /** It is missing if the app has not passed it on. */
  history: string | undefined;
}

/** What a gateway calls the cluster's history, which each restore changes. A proxy may drop it. */
export function historyIn(headers: Headers): string {
  return headers.get(HISTORY_HEADER) ?? "";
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
    return { number: ++this.moments, history: historyIn(headers) };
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

  /** The app's word replaces what was presumed. The history is that of the reader's own 409. */
  name(token: HeldToken, reader: string, history: string | undefined): void {
    const known = this.refusals.get(`${token}`);
    for (const read of known?.presumed ?? []) {
      this.heard.delete(read);
    }
    known?.presumed.clear();
    if (known && (history === undefined || history === known.moment.history)) {
      this.book(token, reader, known.moment);
    } else if (this.origins.isNeeded) {
      this.book(token, reader, { number: ELSEWHERE, history });
    }
  }

  /**
   * Whether a read has told of all that was lost by that moment. One from before a further restore
   * has not. Without a moment, any refusal counts. Without a viewer, it asks for a read whose reader
   * is unknown.
   */
  covers(found: Moment | undefined, token: string, viewer = ""): boolean {
    const refused = this.heard.get(`${viewer} ${token}`);
    if (!refused || !found) {
      return refused !== undefined;
    }
    const lacksHeader = refused.history === "" || found.history === "";
    return (
      refused.number > found.number ||
      refused.history === found.history ||
      (lacksHeader && refused.number !== ELSEWHERE)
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
