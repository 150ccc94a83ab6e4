export const MOST_ACTORS = 100_000;

/** A value for each of the actors who wrote last. The one who wrote longest ago comes first. */
export class Recent<V> extends Map<string, V> {
  /** It is kept, since a new iterator would step over every deleted entry again. */
  private oldest?: MapIterator<[string, V]>;

  /** Gives the value that had to make room, if any did. */
  touch(actor: string, value: V): V | undefined {
    this.delete(actor);
    this.set(actor, value);
    if (this.size <= MOST_ACTORS) {
      // An iterator that stands still keeps every table that the map has had since.
      this.oldest = undefined;
      return undefined;
    }
    this.oldest ??= this.entries();
    const [forgotten, its] = this.oldest.next().value as [string, V];
    this.delete(forgotten);
    return its;
  }
}
