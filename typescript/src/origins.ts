import type { HeldToken } from "./held-token.js";
import { Recent } from "./recent.js";

/**
 * Traces a session's token back to the one that it began with, since each call replaces the text
 * that a batcher handed out. A lost trace costs a needless 409, and hides nothing.
 */
export class Origins {
  /** Each holder's latest trace, which no number of calls by a few others pushes out. */
  private readonly byHolder = new Recent<{ text: string; origin: string }>();
  private readonly byToken = new Recent<string>();
  isNeeded = false;

  /** A client without a batcher keeps nothing. */
  begin(): void {
    this.isNeeded = true;
  }

  of({ text, holder = "" }: HeldToken): string {
    const own = this.byHolder.get(holder);
    return own?.text === text ? own.origin : (this.byToken.get(`${holder} ${text}`) ?? text);
  }

  note({ text, holder }: HeldToken, origin: string): void {
    if (this.isNeeded && holder !== undefined) {
      this.byToken.touch(`${holder} ${text}`, origin);
      this.byHolder.touch(holder, { text, origin });
    }
  }
}
