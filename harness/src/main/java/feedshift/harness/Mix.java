package feedshift.harness;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A cycle of event kinds, each with a fixed share of it. */
final class Mix {
  static final Mix HISTORY = spread(45, 300, 0, 2, 1, 400, 0);
  static final Mix LIVE = spread(50, 880, 40, 6, 4, 15, 5);

  private final int[][] slotsOfKind;
  private final Kind[] kindAt;
  private final int[] rankAt;

  private Mix(boolean spread, int... shares) {
    record Place(Kind kind, int rank, double at) {}
    List<Place> places = new ArrayList<>();
    slotsOfKind = new int[shares.length][];
    for (Kind kind : Kind.values()) {
      int share = shares[kind.ordinal()];
      slotsOfKind[kind.ordinal()] = new int[share];
      for (int rank = 0; rank < share; rank++) {
        places.add(new Place(kind, rank, (rank + 0.5) / share));
      }
    }
    if (spread) {
      places.sort(Comparator.comparingDouble(Place::at));
    }
    kindAt = new Kind[places.size()];
    rankAt = new int[places.size()];
    for (int slot = 0; slot < places.size(); slot++) {
      Place place = places.get(slot);
      kindAt[slot] = place.kind();
      rankAt[slot] = place.rank();
      slotsOfKind[place.kind().ordinal()][place.rank()] = slot;
    }
  }

  /** Takes the shares in the order of {@link Kind}, and spreads each evenly through the cycle. */
  static Mix spread(int... shares) {
    return new Mix(true, shares);
  }

  /** The same, with all of one kind before any of the next. */
  static Mix inBlocks(int... shares) {
    return new Mix(false, shares);
  }

  int length() {
    return kindAt.length;
  }

  int share(Kind kind) {
    return slotsOfKind[kind.ordinal()].length;
  }

  Kind kindAt(long position) {
    return kindAt[(int) (position % kindAt.length)];
  }

  /** How many earlier events have the same kind as the one at this position. */
  long rankAt(long position) {
    int slot = (int) (position % kindAt.length);
    return position / kindAt.length * share(kindAt[slot]) + rankAt[slot];
  }

  long countBefore(Kind kind, long position) {
    int found = Arrays.binarySearch(slotsOfKind[kind.ordinal()], (int) (position % kindAt.length));
    return position / kindAt.length * share(kind) + (found < 0 ? ~found : found);
  }

  long positionOf(Kind kind, long rank) {
    int[] slots = slotsOfKind[kind.ordinal()];
    return rank / slots.length * kindAt.length + slots[(int) (rank % slots.length)];
  }
}
