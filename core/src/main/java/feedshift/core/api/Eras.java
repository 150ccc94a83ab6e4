package feedshift.core.api;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A data center's latest eras, oldest first. One begins whenever control or a log partition
 * restarts as a whole, since its disks may then have been put back. Positions past what an era kept
 * are used again, and an era that began after the copy was taken is in no later list.
 */
public record Eras(List<Era> all) {
  private static final int MOST = 1024;

  /** How many go with the state that every node asks for twice a second. */
  private static final int MOST_POLLED = 16;

  /**
   * The time from one restart to the next.
   *
   * @param id the Unix milliseconds of its start, or more if that would not have risen
   * @param kept for each stream, how many events it took over. Stored lists may have one more
   *     number, which nothing reads
   */
  public record Era(long id, long[] kept) {
    /** For a partition that has yet to report. It saves nothing meanwhile. */
    public static final long UNKNOWN = -1;

    /** For a stream that has gone on through the restart. */
    public static final long ALL = Long.MAX_VALUE;

    private boolean keptLessThan(long[] positions) {
      for (int stream = 0; stream < positions.length; stream++) {
        if (kept[stream] != UNKNOWN && kept[stream] < positions[stream]) {
          return true;
        }
      }
      return false;
    }

    /** Unlike the negation of the above, it is false while that is not known. */
    private boolean keptAllOf(long[] positions) {
      for (int stream = 0; stream < positions.length; stream++) {
        if (positions[stream] > Math.max(0, kept[stream])) {
          return false;
        }
      }
      return true;
    }
  }

  /** The list of a history that has lost nothing so far. */
  public static Eras first(long wallMillis, int streams) {
    long[] kept = new long[streams];
    Arrays.fill(kept, Era.ALL);
    return new Eras(List.of(new Era(Math.max(wallMillis, 1), kept)));
  }

  public long newest() {
    return all.getLast().id();
  }

  /** Whether it is known of every stream what was kept. */
  public boolean isSettled() {
    return unknownStreams() == 0;
  }

  public long unknownStreams() {
    return Arrays.stream(all.getLast().kept()).filter(kept -> kept == Era.UNKNOWN).count();
  }

  /** False for the same list, and for an earlier state of it. Ids order only one history's eras. */
  public boolean addsTo(Eras known) {
    return known.lack(newest())
        || (newest() == known.newest() && unknownStreams() < known.unknownStreams());
  }

  /** With a stand-in for an era that is yet to begin. */
  public Eras withUnknown() {
    long[] kept = new long[all.getLast().kept().length];
    Arrays.fill(kept, Era.UNKNOWN);
    return with(new Era(newest() + 1, kept));
  }

  public Eras with(Era next) {
    return new Eras(
        Stream.concat(all.stream(), Stream.of(next)).skip(all.size() < MOST ? 0 : 1).toList());
  }

  Eras abridged() {
    return new Eras(all.subList(Math.max(0, all.size() - MOST_POLLED), all.size()));
  }

  /** The list of which this is the {@link #abridged} form, or null if that is not the one held. */
  @Nullable Eras unabridged(@Nullable Eras held) {
    if (all.size() < MOST_POLLED) {
      return this;
    }
    boolean endsAlike =
        held != null
            && held.newest() == newest()
            && Arrays.equals(held.all.getLast().kept(), all.getLast().kept());
    return endsAlike ? held : null;
  }

  /** Whether an era is of another history, or outside this list. */
  public boolean lack(long era) {
    return era != 0 && all.stream().noneMatch(each -> each.id() == era);
  }

  /** The era in which a stream grew to a length, or 0 if that is not known. */
  public long thatReached(int stream, long position) {
    return all.reversed().stream()
        .filter(era -> era.kept()[stream] != Era.UNKNOWN && era.kept()[stream] < position)
        .mapToLong(Era::id)
        .findFirst()
        .orElse(0);
  }

  /**
   * Whether positions that were given out in an era may name events that are gone. Nothing is known
   * yet of an era after the last. Every read asks, so it looks only at the later eras.
   *
   * @param positions one for each stream
   */
  public boolean haveLost(long era, long[] positions) {
    if (era >= newest()) {
      return false;
    }
    for (Era later : all.reversed()) {
      if (later.id() == era) {
        return false;
      }
      if (later.keptLessThan(positions)) {
        return true;
      }
    }
    return true;
  }

  /**
   * The earliest era in which positions had the same events as in the given one. Disks from before
   * the eras in between still have those events.
   */
  public long firstToHold(long era, long[] positions) {
    int index = all.size() - 1;
    while (index >= 0 && all.get(index).id() != era) {
      index--;
    }
    while (index > 0 && all.get(index).keptAllOf(positions)) {
      index--;
    }
    return index < 0 ? era : all.get(index).id();
  }
}
