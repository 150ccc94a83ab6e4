package feedshift.gateway.erase;

import feedshift.core.api.ErasureApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.gateway.node.GatewayNode;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the log cover texts of up to 8 bytes, once every node of both data centers can read the forms
 * that this takes. One loop owns it.
 */
final class ShortTexts {
  private static final Duration SOON = Duration.ofMillis(500);
  private static final int QUICK_TRIES = 120;
  private static final Duration LATER = Duration.ofSeconds(30);

  private final GatewayNode node;
  private final Layout layout;
  private final Loop loop;
  private int tries;

  ShortTexts(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
    layout = node.layout();
  }

  /**
   * Does not wait for a round, since some new events need room that the log gives only from then
   * on.
   */
  void coverSoon() {
    loop.schedule(
        tries++ < QUICK_TRIES ? SOON : LATER,
        () ->
            survey(
                node.dc(),
                here -> {
                  if (!here.allCoverShortTexts()) {
                    cover(here, _ -> coverSoon());
                  }
                }));
  }

  /** Takes a survey of this data center. The callback gets null, or why the log was not told. */
  void cover(Survey here, Consumer<@Nullable String> onDone) {
    Consumer<@Nullable String> tellUnless =
        why -> {
          if (why == null && !here.allCoverShortTexts()) {
            for (int log : layout.nodes(node.dc(), Role.LOG)) {
              loop.send(log, ErasureApi.COVER_SHORT_TEXTS, Method.NONE);
            }
          }
          onDone.accept(why);
        };
    if (here.anyCoversShortTexts()) {
      // A node cannot go back to an earlier release.
      tellUnless.accept(null);
    } else if (node.isAlone() || here.whoMayNotReadShortTexts() != null) {
      tellUnless.accept(here.whoMayNotReadShortTexts());
    } else {
      survey(node.dc().other(), there -> tellUnless.accept(there.whoMayNotReadShortTexts()));
    }
  }

  private void survey(Dc dc, Consumer<Survey> onDone) {
    Survey.take(layout, loop, dc, ErasureApi.Orders.none(layout.streams()), onDone);
  }
}
