package feedshift.gateway.hot;

import feedshift.core.api.DcState;
import feedshift.core.api.HotSetApi.CopyPart;
import feedshift.core.api.HotSetApi.CopyPlace;
import feedshift.core.api.HotSetApi.CopyQuery;
import feedshift.gateway.node.GatewayNode;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Refused;

/**
 * Answers another gateway's {@link SiblingCopy}, on the set's own loop. It sends the filter if that
 * is complete, and then the items in the order of the ring, until it meets the ring's head.
 */
final class CopySource {
  /** A part takes a few milliseconds, for which the next cut's changes may have to wait. */
  private static final int MOST_PART_BYTES = 512 * 1024;

  private static final int LEAST_PART_BYTES = 1024;
  private static final int PARTS_PER_HEAP = 64;

  private final GatewayNode node;
  private final Contents contents;
  private final long id;
  private final int partBytes;

  /** Takes a number other than 0, which no earlier contents of this gateway's set have had. */
  CopySource(GatewayNode node, Contents contents, long id) {
    this.node = node;
    this.contents = contents;
    this.id = id;
    partBytes =
        Math.clamp(node.host().heapBytes() / PARTS_PER_HEAP, LEAST_PART_BYTES, MOST_PART_BYTES);
  }

  /** Throws {@link Refused}, with {@code CUT_TOO_OLD} if another try may soon succeed. */
  CopyPart answer(CopyQuery query) {
    DcState.requireLineage(query.lineage(), node.lineage());
    CopyPlace from = query.from();
    if ((from.source() != 0 && from.source() != id)
        || (query.needsFilter() && !contents.hasAllKeys())) {
      throw new Refused(Refused.Reason.NOT_READY, "this hot set has no complete filter any more");
    }
    Window window = contents.window();
    int steps = window == null || window.era() != query.era() ? -1 : window.stepsTo(query.cut());
    // The filter must reach the cut from which the caller adds the keys itself.
    if (window == null || steps < 0 || window.base().number() < query.firstCut()) {
      throw new Refused(Refused.Reason.CUT_TOO_OLD, "this hot set does not have that cut");
    }
    long filterWords = query.needsFilter() ? contents.filter.words() : 0;
    if (from.filterWord() < filterWords) {
      long[] words = contents.filter.part(from.filterWord(), partBytes / Long.BYTES);
      CopyPlace next = new CopyPlace(id, from.filterWord() + words.length, 0);
      return new CopyPart(filterWords, words, new byte[0], next, false);
    }
    ByteWriter items = new ByteWriter(partBytes + partBytes / 8);
    long position = contents.writeItems(window, steps, from.position(), items, partBytes);
    return new CopyPart(
        filterWords,
        new long[0],
        items.toArray(),
        new CopyPlace(id, filterWords, position),
        position >= contents.table.end());
  }
}
