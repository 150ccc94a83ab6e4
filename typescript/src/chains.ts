import { SESSION_HEADER } from "./answer.js";
import { Chain, type Given } from "./chain.js";
import { FeedshiftError } from "./errors.js";
import { LostChain } from "./lost-chain.js";
import type { Moment, RefusedTokens } from "./refused-tokens.js";

export const CHAINS_HEADER = "Feedshift-Chains";
const SUCCEEDS_HEADER = "Feedshift-Succeeds";

/** It bounds the memory, and the length of a token. */
const MOST_LOST = 4;

/**
 * Gives each of a batcher's actors a token that includes all their earlier writes. It depends on
 * the other data center only if that actor has written there, so a partition or a loss leaves the
 * other users alone.
 */
export class Chains {
  private readonly open = new Set<Chain>();
  private lost: LostChain[] = [];
  private losses = 0;

  constructor(private readonly refused: RefusedTokens) {
    refused.origins.begin();
  }

  /** The header for the next write. */
  heads(): string {
    return [...this.open].map((chain) => chain.head).join(",");
  }

  /** Takes the answer to a write that was sent with {@link heads}, and gives the actors' tokens. */
  saved(headers: Headers, actors: ReadonlySet<string>): Map<string, string> {
    const fates = headers.get(CHAINS_HEADER);
    if (fates === null && this.open.size > 0) {
      throw new FeedshiftError(
        `the events were saved, but the answer lacks the header ${CHAINS_HEADER}. Have proxies pass it both ways`,
      );
    }
    const token = headers.get(SESSION_HEADER) ?? "";
    const places = headers.get(SUCCEEDS_HEADER)?.split(",") ?? [];
    const succeeded = [...this.open].filter((_, index) => places.includes(`${index}`));
    const continued = this.follow(fates?.split(",") ?? [], token, this.refused.now(headers));
    for (const chain of succeeded) {
      continued.succeed(chain, token);
    }
    const tokens = new Map<string, string>();
    for (const actor of actors) {
      const given = this.joined(token, actors.size > 1, actor, continued);
      tokens.set(actor, given.token);
      continued.add(actor, token, given);
    }
    return tokens;
  }

  private follow(fates: string[], token: string, now: Moment): Chain {
    const lossesNow = this.losses + fates.filter((fate) => fate === "lost").length;
    if (lossesNow > this.losses) {
      // Whoever has heard only of an earlier loss must hear of this one too.
      for (const actor of [...this.open].flatMap((chain) => [...chain.earlier.keys()])) {
        this.settle(actor, lossesNow);
      }
    }
    let continued: Chain | undefined;
    for (const [index, chain] of [...this.open].entries()) {
      if (fates[index] === "lost") {
        this.lost.push(new LostChain(++this.losses, now, chain));
        this.open.delete(chain);
      } else if (fates[index] === "continued" && continued) {
        continued.absorb(chain, token);
        this.open.delete(chain);
      } else if (fates[index] === "continued") {
        continued = chain;
      }
    }
    const untold = this.lost.filter((chain) => !chain.hasToldAll);
    this.lost = untold.slice(-MOST_LOST);
    for (const old of untold.slice(0, -MOST_LOST)) {
      this.lost[0]?.absorb(old);
    }
    continued ??= new Chain();
    this.open.add(continued);
    return continued;
  }

  private settle(actor: string, lossesNow: number): void {
    for (const chain of this.lost) {
      if (chain.settle(actor, this.refused, lossesNow)) {
        for (const successor of this.open) {
          successor.noteHeard(actor);
        }
      }
    }
  }

  private joined(token: string, isShared: boolean, actor: string, continued: Chain): Given {
    this.settle(actor, this.losses);
    const owed = this.lost
      .map((chain) => ({ chain, last: chain.tokenOf(actor) }))
      .filter(({ last }) => last !== undefined);
    const others = [...this.open].filter((chain) => chain !== continued);
    const earlier = [
      ...owed.map(({ last }) => last),
      ...others.map((chain) => chain.tokenOf(actor)),
    ].filter((last) => last !== undefined);
    const given = {
      token: [token, ...earlier].join("."),
      isShared,
      isJoined: earlier.length > 0,
      hadLoss: owed.length > 0,
      losses: this.losses,
    };
    for (const { chain, last } of owed) {
      chain.note(actor, { token: last, given });
    }
    for (const chain of others) {
      chain.handedOut(actor, given);
    }
    return given;
  }
}
