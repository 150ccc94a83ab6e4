export const MOST_ACTORS = 100_000;

/** A value for each of the latest actors or tokens. The one touched longest ago comes first. */
export class Recent<V> extends Map<string, V> {
  /** It is kept, since a new iterator would step over every deleted entry again. */
  private oldest?: MapIterator<[string, V]>;

  constructor(private readonly most = MOST_ACTORS) {
    super();
  }

  /** Gives the value that had to make room, if any did. */
  touch(actor: string, value: V): V | undefined {
    this.delete(actor);
    this.set(actor, value);
    if (this.size <= this.most) {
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
