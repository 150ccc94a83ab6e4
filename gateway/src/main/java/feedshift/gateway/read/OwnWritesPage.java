package feedshift.gateway.read;

import feedshift.core.api.Cut;
import feedshift.core.api.StoreApi.FeedRow;
import feedshift.gateway.query.Overlay;
import feedshift.gateway.query.Query;
import feedshift.gateway.query.Values;
import feedshift.runtime.Refused;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the stores for what a viewer's own writes add to a page, as soon as the log has named them.
 * The feed's row is usually still on its way then, so the page waits for one round of calls and not
 * for two or three in turn. It is used only if the page is answered at the cut that it guessed.
 */
final class OwnWritesPage {
  final PageEntries entries;

  private final Cut cut;

  /** The values that the cut has for the viewer's new posts. */
  private @Nullable Guess<Values> posts;

  /** Takes the feed's row, if that has come. */
  OwnWritesPage(
      ReadContext reads,
      Query.Page page,
      Cut cut,
      int turn,
      Overlay overlay,
      @Nullable FeedRow row,
      Consumer<Refused> onFailure) {
    this.cut = cut;
    entries = new PageEntries(reads, page, cut, turn, overlay, onFailure);
    entries.guessAhead(row);
    Values keys = new Values(1, true);
    overlay.addKeysTo(keys);
    // Without a hot set the page has a gather anyway, which takes these keys along.
    if (reads.hotSet != null && !keys.postIds.isEmpty()) {
      keys.users.add(keys.posts.keys.getLong(0));
      Guess<Values> guess = new Guess<>();
      posts = guess;
      new Gather(reads, keys, cut, turn, guess::failed).batched(() -> guess.answered(keys));
    }
  }

  boolean fits(Cut wanted) {
    return cut.number() == wanted.number();
  }

  /** Gives the page's values those of the new posts, if it can, and then goes on. */
  void addPostsTo(Values values, Runnable then) {
    if (posts == null || posts.hasFailed()) {
      then.run();
      return;
    }
    Guess<Values> guess = posts;
    guess.adopt(
        known -> {
          values.takeKnown(known);
          then.run();
        },
        _ -> {
          // Several of its calls may fail.
          guess.adopt(_ -> {}, _ -> {});
          then.run();
        });
  }
}
