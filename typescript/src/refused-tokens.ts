const HISTORY_HEADER = "Feedshift-History";
const MOST = 20_000;

/** When a gateway told of a loss. Each restore changes what it calls the cluster's history. */
export interface Moment {
  number: number;
  history?: string;
}

/** The latest tokens with which a read was told of a loss, and whose read it was. */
export class RefusedTokens {
  private readonly refusals = new Map<string, Moment>();
  private moments = 0;

  now(headers?: Headers): Moment {
    return { number: ++this.moments, history: headers?.get(HISTORY_HEADER) ?? undefined };
  }

  /** Without headers, only the app knows the viewer. The read may have been in another process. */
  add(token: string, viewer = "", headers?: Headers): void {
    const moment = (headers ? undefined : this.refusals.get(` ${token}`)) ?? this.now(headers);
    this.refusals.set(`${viewer} ${token}`, moment).set(` ${token}`, moment);
    for (const oldest of this.refusals.keys()) {
      if (this.refusals.size <= MOST) {
        break;
      }
      this.refusals.delete(oldest);
    }
  }

  /**
   * Whether a read has told of all that was lost by that moment. One from before a further restore
   * has not. Without a viewer, anyone's read counts.
   */
  covers(found: Moment, token: string, viewer = ""): boolean {
    const refused = this.refusals.get(`${viewer} ${token}`);
    return (
      refused !== undefined &&
      (refused.number > found.number ||
        !refused.history ||
        !found.history ||
        refused.history === found.history)
    );
  }
}
