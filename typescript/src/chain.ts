import { Recent } from "./recent.js";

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
  readonly actors = new Recent<{ token: string; given: Given }>();
  head = "";
  ofForgotten?: string;

  add(actor: string, token: string, given: Given): void {
    this.head = token;
    this.ofForgotten = this.actors.touch(actor, { token, given })?.token ?? this.ofForgotten;
  }

  /** Takes over the actors of a chain that began during a restart. The token includes both. */
  absorb(other: Chain, token: string): void {
    for (const [actor, last] of other.actors) {
      this.add(actor, token, last.given);
    }
    if (other.ofForgotten !== undefined) {
      for (const last of this.actors.values()) {
        last.token = token;
      }
      this.ofForgotten = token;
    }
  }

  /** A token that includes the actor's writes, if they have made any. */
  tokenOf(actor: string): string | undefined {
    return this.actors.get(actor)?.token ?? this.ofForgotten;
  }

  handedOut(actor: string, given: Given): void {
    const last = this.actors.get(actor);
    if (last) {
      last.given = given;
    }
  }
}
