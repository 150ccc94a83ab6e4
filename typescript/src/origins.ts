import { Recent } from "./recent.js";

/**
 * Traces a session's token back to the one that it began with, since each call replaces the text
 * that a batcher handed out. A lost trace costs a needless 409, and hides nothing.
 */
export class Origins {
  /** All who read at one moment get the same text, so a user's own trace comes first. */
  private readonly byUser = new Recent<{ token: string; origin: string }>();
  private readonly byToken = new Recent<string>();
  private isNeeded = false;

  /** A client without a batcher keeps nothing. */
  begin(): void {
    this.isNeeded = true;
  }

  of(token: string, user = ""): string {
    const own = this.byUser.get(user);
    return own?.token === token ? own.origin : (this.byToken.get(token) ?? token);
  }

  note(token: string, user: string | undefined, origin: string): void {
    if (this.isNeeded && origin !== "") {
      this.byToken.touch(token, origin);
      this.byUser.touch(user ?? "", { token, origin });
    }
  }
}
