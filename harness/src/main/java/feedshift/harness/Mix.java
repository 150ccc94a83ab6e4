package feedshift.harness;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A cycle of event kinds, with each kind's share spread evenly through it. */
final class Mix {
  static final Mix HISTORY = new Mix(45, 300, 0, 2, 1, 400, 0);
  static final Mix LIVE = new Mix(50, 880, 40, 6, 4, 15, 5);

  private final int[][] slotsOfKind;
  private final Kind[] kindAt;
  private final int[] rankAt;

  /** Takes the shares in the order of {@link Kind}. */
  private Mix(int... shares) {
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
    places.sort(Comparator.comparingDouble(Place::at));
    kindAt = new Kind[places.size()];
    rankAt = new int[places.size()];
    for (int slot = 0; slot < places.size(); slot++) {
      Place place = places.get(slot);
      kindAt[slot] = place.kind();
      rankAt[slot] = place.rank();
      slotsOfKind[place.kind().ordinal()][place.rank()] = slot;
    }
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

  long positionOf(Kind kind, long rank) {
    int[] slots = slotsOfKind[kind.ordinal()];
    return rank / slots.length * kindAt.length + slots[(int) (rank % slots.length)];
  }
}
