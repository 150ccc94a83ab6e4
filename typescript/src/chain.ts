import { MOST_ACTORS, Recent } from "./recent.js";

/** A token that a batcher gave an actor. A read that is refused with it may end that actor's loss. */
export interface Given {
  token: string;
  /** Whether other actors may have got the same text. */
  isShared: boolean;
  /** Whether it includes more than one chain. */
  isJoined: boolean;
  /** Whether one of those was known to be lost. */
  hadLoss: boolean;
  /** How many chains the batcher had seen lost by then. */
  losses: number;
}

/** A batcher's writes in one data center. Each of its tokens includes the ones before it. */
export class Chain {
  /** Each actor's last token of this chain, and the last one they were given that includes it. */
  readonly actors = new Recent<{ token: string; given?: Given }>();
  head = "";
  ofForgotten?: string;
  /** The actors of this data center's lost chains, and whether each has heard, and so needs `rest`. */
  readonly earlier = new Map<string, boolean>();
  /** A token that is refused if more of those chains is lost. */
  private rest = "";

  add(actor: string, token: string, given?: Given): void {
    this.head = token;
    this.ofForgotten = this.actors.touch(actor, { token, given })?.token ?? this.ofForgotten;
  }

  /** Takes over the actors of a chain that began during a restart. The token includes both. */
  absorb(other: Chain, token: string): void {
    for (const [actor, last] of other.actors) {
      this.add(actor, token, last.given);
    }
    for (const [actor, hasHeard] of other.earlier) {
      this.addEarlier(actor, hasHeard);
    }
    this.rest = token;
    if (other.ofForgotten !== undefined) {
      for (const last of this.actors.values()) {
        last.token = token;
      }
      this.ofForgotten = token;
    }
  }

  /** A token that includes the actor's writes, if they have made any. */
  tokenOf(actor: string): string | undefined {
    const rest = this.earlier.get(actor) ? this.rest : undefined;
    return this.actors.get(actor)?.token ?? this.ofForgotten ?? rest;
  }

  /** Follows a lost chain of the same data center. The token comes after all that is left of it. */
  succeed(lost: Chain, token: string): void {
    this.rest = token;
    for (const actor of [...lost.earlier.keys(), ...lost.actors.keys()]) {
      this.addEarlier(actor, false);
    }
    if (lost.ofForgotten !== undefined || this.earlier.size > MOST_ACTORS) {
      this.earlier.clear();
      this.ofForgotten = token;
    }
  }

  /** A lost chain leaves the actor's tokens, although some of their writes in it may be left. */
  noteHeard(actor: string): void {
    if (this.earlier.has(actor)) {
      this.earlier.set(actor, true);
    }
  }

  private addEarlier(actor: string, hasHeard: boolean): void {
    this.earlier.set(actor, this.earlier.get(actor) || hasHeard);
  }

  handedOut(actor: string, given: Given): void {
    const last = this.actors.get(actor);
    if (last) {
      last.given = given;
    }
  }
}
