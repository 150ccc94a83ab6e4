package feedshift.cli.migrate;

import feedshift.cli.console.Failure;
import feedshift.core.config.Sharding;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists of shards as operators write them: 0,3,5-7. */
final class ShardList {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

  private ShardList() {}

  /** However many there are, since a client file may be older than a second move. */
  static BitSet all() {
    BitSet all = new BitSet();
    all.set(0, Sharding.MOST_SHARDS);
    return all;
  }

  static BitSet parse(String text, int shards) {
    BitSet chosen = new BitSet();
    for (String part : text.split(",", -1)) {
      Matcher range = RANGE.matcher(part.strip());
      if (!range.matches()) {
        throw Failure.usage("--shards takes a list like 0,3,5-7, not '" + text + "'");
      }
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first > last || last >= shards) {
        throw Failure.usage(
            "--shards has " + part + ", but shards run from 0 up to " + (shards - 1));
      }
      chosen.set(first, last + 1);
    }
    return chosen;
  }

  static String format(BitSet shards) {
    List<String> parts = new ArrayList<>();
    for (int first = shards.nextSetBit(0); first >= 0; ) {
      int end = shards.nextClearBit(first);
      parts.add(end == first + 1 ? String.valueOf(first) : first + "-" + (end - 1));
      first = shards.nextSetBit(end);
    }
    return String.join(",", parts);
  }
}
