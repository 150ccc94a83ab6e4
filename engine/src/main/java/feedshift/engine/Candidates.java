package feedshift.engine;

import java.util.Arrays;

/** The runs that may hold some keys, key after key, and oldest first for each. */
final class Candidates {
  /** Each run's number in its {@link TableReader}. */
  int[] runs;

  /** The place of the key's record in the run's {@link CellIndex} or memtable, if it is above 0. */
  long[] places;

  int size;

  Candidates(int capacity) {
    runs = new int[capacity];
    places = new long[capacity];
  }

  void makeRoomFor(int more) {
    if (size + more > runs.length) {
      runs = Arrays.copyOf(runs, 2 * (size + more));
      places = Arrays.copyOf(places, runs.length);
    }
  }
}
