import type { Line } from "./encoding.js";

/** The actors whose events wait for the archive, and their events in order. */
export class SetAside<L extends Line> {
  size = 0;
  private readonly byActor = new Map<string, L[]>();

  /**
   * Sets aside the actors who are likely to need the archive. The refusal names no event, so those
   * are the actors of the older half of the request's span of time. If that leaves one out, the
   * next request is refused too.
   */
  addOldest(refused: readonly L[]): Set<string> {
    const times = refused.map(({ millis }) => millis);
    const oldest = Math.min(...times);
    const newest = Math.min(Math.max(...times), Date.now());
    const middle = Math.max(oldest, (oldest + newest) / 2);
    const actors = new Set(
      refused.filter(({ millis }) => millis <= middle).map(({ actor }) => actor),
    );
    for (const actor of actors) {
      this.byActor.set(actor, []);
    }
    return actors;
  }

  /** Keeps the lines whose actors are set aside, and gives the others. */
  sift(lines: readonly L[]): L[] {
    for (const line of lines) {
      this.byActor.get(line.actor)?.push(line);
    }
    const others = lines.filter(({ actor }) => !this.byActor.has(actor));
    this.size += lines.length - others.length;
    return others;
  }

  of(actor: string): readonly L[] {
    return this.byActor.get(actor) ?? [];
  }

  /** Ends an actor's wait, and gives all their events. */
  release(actor: string): readonly L[] {
    const held = this.of(actor);
    this.byActor.delete(actor);
    this.size -= held.length;
    return held;
  }
}
