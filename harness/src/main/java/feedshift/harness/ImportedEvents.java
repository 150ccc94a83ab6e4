package feedshift.harness;

/** An import: ordinary users' posts, with likes, edits and deletes of them, and some follows. */
record ImportedEvents(Scale scale, Dice dice) implements SideStream.Rules {
  private static final String NAME = "import";
  private static final Mix MIX = Mix.spread(50, 45, 0, 2, 2, 1, 0);
  private static final int PERCENT_OF_ANY_AGE = 25;

  static SideStream stream(Scale scale, Dice dice, Pace pace) {
    return new SideStream(NAME, MIX, 0, pace, new ImportedEvents(scale, dice));
  }

  @Override
  public int actor(Kind kind, long number) {
    long roll = dice.fork(kind.ordinal()).roll(number);
    return (int) (2 * Dice.below(roll, scale.actives() / 2) + number % 2);
  }

  @Override
  public int subject(Workload workload, Kind kind, long number) {
    long roll = dice.fork(Kind.values().length + kind.ordinal()).roll(number);
    if (kind == Kind.FOLLOW) {
      long step = 1 + Dice.below(roll, scale.actives() - 1);
      return (int) ((actor(kind, number) + step) % scale.actives());
    }
    long earlierPosts = MIX.countBefore(Kind.POST, MIX.positionOf(kind, number / 2));
    return workload.sidePost(NAME, 2 * Dice.below(roll, earlierPosts) + number % 2);
  }

  /** Most events carry on from the end of the history. The rest land anywhere inside it. */
  @Override
  public long time(long position, long roll, long dueMs) {
    return Workload.HISTORY_START_MS
        + (Dice.chance(roll, PERCENT_OF_ANY_AGE)
            ? Dice.below(roll, Workload.HISTORY_SPAN_MS)
            : Workload.HISTORY_SPAN_MS + position);
  }
}
