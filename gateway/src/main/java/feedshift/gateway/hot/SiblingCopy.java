package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.HotSetApi;
import feedshift.core.api.HotSetApi.CopyPart;
import feedshift.core.api.HotSetApi.CopyPlace;
import feedshift.core.api.HotSetApi.CopyQuery;
import feedshift.core.config.Role;
import feedshift.gateway.node.GatewayNode;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a set that has started in mid-history from another gateway's, one part at a time. Each part
 * has its values at a cut that both can read, so neither stops following the log. {@link
 * CopySource} is the other end.
 */
final class SiblingCopy {
  private static final Logger LOG = LoggerFactory.getLogger(SiblingCopy.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY = Duration.ofMillis(50);

  /** A sibling that lacks the cut for so many tries in a row is given up. */
  private static final int MOST_TRIES = 40;

  /** A set without a complete filter looks for one again after so long. */
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(30);

  private final GatewayNode node;
  private final Loop loop;
  private final Contents contents;
  private final Cut first;
  private final int[] siblings;
  private final Item item = new Item();

  /** Each sibling is tried for a set with a complete filter, and then each for any set. */
  private int attempt;

  private boolean hasItems;
  private CopyPlace place = CopyPlace.START;
  private int tries;
  private boolean isOver;

  /** Takes the cut at which the set has started. */
  SiblingCopy(GatewayNode node, Loop loop, Contents contents, Cut first) {
    this.node = node;
    this.loop = loop;
    this.contents = contents;
    this.first = first;
    siblings =
        Arrays.stream(node.layout().nodes(node.dc(), Role.GATEWAY))
            .filter(gateway -> gateway != node.host().node())
            .toArray();
  }

  /** Whether parts are arriving for a set that has had none before. */
  boolean isFilling() {
    return !isOver && !hasItems && !place.equals(CopyPlace.START);
  }

  void cancel() {
    isOver = true;
  }

  void ask() {
    if (isOver) {
      return;
    }
    if (attempt >= (hasItems ? 1 : 2) * siblings.length) {
      lookAgainLater();
      return;
    }
    Window window = contents.window();
    if (window == null) {
      loop.schedule(RETRY, this::ask);
      return;
    }
    // The visible cut is the one that the sibling is likeliest to have.
    Cut cut = window.stepsTo(node.safeCut()) >= 0 ? node.safeCut() : window.newest();
    boolean needsFilter = attempt < siblings.length;
    loop.call(
        sibling(),
        HotSetApi.COPY,
        new CopyQuery(node.lineage(), window.era(), cut, first.number(), needsFilter, place),
        TIMEOUT,
        part -> take(part, cut),
        refusal -> retry(refusal.reason() == Refused.Reason.CUT_TOO_OLD));
  }

  /** Gateways that start together begin with different siblings. */
  private int sibling() {
    return siblings[(node.host().node() + attempt) % siblings.length];
  }

  private void retry(boolean mayPass) {
    if (!mayPass || ++tries > MOST_TRIES) {
      attempt++;
      tries = 0;
      place = CopyPlace.START;
    }
    loop.schedule(RETRY, this::ask);
  }

  private void take(CopyPart part, Cut cut) {
    Window window = contents.window();
    if (isOver || window == null || window.stepsTo(cut) < 0) {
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
      LOG.info("Copied the hot set of {}", node.layout().nameOf(sibling()));
      hasItems = true;
      lookAgainLater();
    } else {
      ask();
    }
  }

  private void lookAgainLater() {
    isOver = hasItems && contents.hasAllKeys();
    attempt = 0;
    place = CopyPlace.START;
    loop.schedule(LOOK_AGAIN, this::ask);
  }
}
