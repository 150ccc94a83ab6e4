import type { Chain, Given } from "./chain.js";
import { MOST_ACTORS, Recent } from "./recent.js";
import type { Moment, RefusedTokens } from "./refused-tokens.js";

/** What an actor's tokens owe to a lost chain. It has no token once they have heard of the loss. */
interface Debt {
  token?: string;
  given?: Given;
}

/**
 * A chain with lost events. It stays in an actor's tokens until a read has told them so, however
 * long that takes. Whatever it forgets makes it tell too often, and never too seldom.
 */
export class LostChain {
  /** A read with it is sure to be refused, which is not so for the tokens from before the loss. */
  private readonly head: string;
  private readonly actors: Map<string, Debt>;
  /** Those who may be among the forgotten actors. */
  private readonly strangers = new Recent<Debt>();
  private ofForgotten?: string;

  /** `number` counts the batcher's losses, from 1. */
  constructor(
    private readonly number: number,
    private readonly found: Moment,
    chain: Chain,
  ) {
    this.head = chain.head;
    this.actors = new Map(chain.actors);
    for (const actor of chain.earlier.keys()) {
      const token = chain.tokenOf(actor);
      if (token !== undefined && !this.actors.has(actor)) {
        this.actors.set(actor, { token });
      }
    }
    this.ofForgotten = chain.ofForgotten;
  }

  get hasToldAll(): boolean {
    return this.actors.size === 0 && this.ofForgotten === undefined;
  }

  /** A token that includes the actor's writes, unless they made none or have heard. */
  tokenOf(actor: string): string | undefined {
    const debt = this.actors.get(actor) ?? this.strangers.get(actor);
    return debt ? debt.token : this.ofForgotten;
  }

  /** Ends the actor's debt if a read has told them of this loss, and says whether it did. */
  settle(actor: string, refused: RefusedTokens, lossesNow: number): boolean {
    const given = (this.actors.get(actor) ?? this.strangers.get(actor))?.given;
    // A token from after the loss was found cannot have been refused before.
    const notBefore = given && this.number <= given.losses ? undefined : this.found;
    // An unknown reader is taken for this actor only if nobody else got the token.
    const wasRefused =
      given &&
      (refused.covers(notBefore, given.token, actor) ||
        (!given.isShared && refused.covers(notBefore, given.token)));
    if (!wasRefused || !this.isToldBy(given, lossesNow)) {
      return false;
    }
    this.note(actor, {});
    return true;
  }

  note(actor: string, debt: Debt): void {
    if (!this.actors.has(actor)) {
      this.strangers.touch(actor, debt);
    } else if (debt.token === undefined && this.ofForgotten === undefined) {
      this.actors.delete(actor);
    } else {
      this.actors.set(actor, debt);
    }
  }

  /**
   * Takes over another's actors. Two chains' tokens cannot be merged, so whoever may have written
   * in the other gets one that is sure to be refused.
   */
  absorb(other: LostChain): void {
    for (const [actor, debt] of other.actors) {
      if (debt.token !== undefined) {
        this.actors.set(actor, { token: this.head });
      }
    }
    if (other.ofForgotten !== undefined || this.actors.size > MOST_ACTORS) {
      this.actors.clear();
      this.strangers.clear();
      this.ofForgotten = this.head;
    }
  }

  /** A token's refusal may also have been for another chain, before this one was lost. */
  private isToldBy(given: Given, lossesNow: number): boolean {
    return (
      this.number <= given.losses ||
      !given.isJoined ||
      (!given.hadLoss && lossesNow === given.losses + 1)
    );
  }
}
