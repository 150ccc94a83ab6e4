package feedshift.harness;

import java.util.List;

/** One of {@code count} equal parts of a data center's load. */
record Share(int dc, int rank, int count) {
  static final List<String> DC_NAMES = List.of("east", "west");

  /** One of this share's own equal parts. */
  Share split(int part, int parts) {
    return new Share(dc, rank + count * part, count * parts);
  }
}
