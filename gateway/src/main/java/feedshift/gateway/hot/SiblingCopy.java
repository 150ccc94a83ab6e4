package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.HotSetApi;
import feedshift.core.api.HotSetApi.CopyPart;
import feedshift.core.api.HotSetApi.CopyPlace;
import feedshift.core.api.HotSetApi.CopyQuery;
import feedshift.gateway.node.GatewayNode;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Fills a set from another gateway's, one part at a time. Each part has its values at a cut that
 * both can read, so neither stops following the log. {@link CopySource} is the other end.
 */
final class SiblingCopy {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY = Duration.ofMillis(50);

  /** The copy fails if so many tries in a row bring no part. */
  private static final int MOST_TRIES = 40;

  private final GatewayNode node;
  private final Loop loop;
  private final Contents contents;
  private final int sibling;
  private final boolean takesFilter;
  private final Consumer<Boolean> onEnd;
  private final Item item = new Item();
  private CopyPlace place = CopyPlace.START;
  private int tries;
  private boolean isCancelled;

  /** {@code onEnd} is told whether the whole set has come, unless the copy is cancelled. */
  SiblingCopy(
      GatewayNode node,
      Loop loop,
      Contents contents,
      int sibling,
      boolean takesFilter,
      Consumer<Boolean> onEnd) {
    this.node = node;
    this.loop = loop;
    this.contents = contents;
    this.sibling = sibling;
    this.takesFilter = takesFilter;
    this.onEnd = onEnd;
    loop.execute(this::ask);
  }

  void cancel() {
    isCancelled = true;
  }

  private void ask() {
    Window window = contents.window();
    if (isCancelled || window == null) {
      retry(true);
      return;
    }
    // The visible cut is the one that the sibling is likeliest to have.
    Cut visible = node.safeCut();
    Cut cut = window.stepsTo(visible) >= 0 ? visible : window.newest();
    loop.transfer(
        sibling,
        HotSetApi.COPY,
        new CopyQuery(node.lineage(), window.era(), cut, contents.firstCut(), takesFilter, place),
        TIMEOUT,
        part -> take(part, cut),
        refusal ->
            retry(
                refusal.reason() == Refused.Reason.CUT_TOO_OLD
                    || refusal.reason() == Refused.Reason.OVERLOADED));
  }

  private void retry(boolean mayPass) {
    if (isCancelled) {
      return;
    }
    if (mayPass && ++tries < MOST_TRIES) {
      loop.schedule(RETRY, this::ask);
    } else {
      onEnd.accept(false);
    }
  }

  private void take(CopyPart part, Cut cut) {
    Window window = contents.window();
    if (isCancelled || window == null || window.stepsTo(cut) < 0) {
      retry(true);
      return;
    }
    if (part.filter().length > 0) {
      contents.addToFilter(part.filter(), place.filterWord(), part.filterWords());
      if (part.next().filterWord() == part.filterWords()) {
        contents.noteAllKeys();
      }
    }
    for (ByteReader in = new ByteReader(part.items()); in.hasRemaining(); ) {
      contents.admit(item.read(in), cut);
    }
    tries = 0;
    place = part.next();
    if (part.isLast()) {
      onEnd.accept(true);
    } else {
      ask();
    }
  }
}
