package feedshift.control.fleet;

import feedshift.core.api.ErasureApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.NodeApi;
import feedshift.core.config.Role;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the store nodes whose release would misread the log. A node that holds nothing may be off
 * during an upgrade, and the log begins to cover short texts without it. Such a node must get no
 * plan and no cut, so that it builds, serves and witnesses nothing.
 */
public final class OutdatedStores {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final long ASK_EVERY_MILLIS = 500;

  /** Older answers may be from before a restart of the node, or a change of the log. */
  private static final long VALID_MILLIS = 3000;

  public enum Verdict {
    UNKNOWN,
    FIT,
    OUTDATED
  }

  private static final class Inquiry {
    long askedAt;
    @Nullable Boolean answer;

    boolean isDue(long now) {
      if (now - askedAt < ASK_EVERY_MILLIS) {
        return false;
      }
      answer = now - askedAt > VALID_MILLIS ? null : answer;
      askedAt = now;
      return true;
    }

    Inquiry(long now) {
      askedAt = now - ASK_EVERY_MILLIS;
    }
  }

  private final Loop loop;
  private final Layout layout;
  private final Dc dc;
  private final Map<Integer, Inquiry> isEarly = new HashMap<>();
  private final Inquiry hasHeardLog;
  private boolean coversShortTexts;

  public OutdatedStores(Loop loop, Layout layout, Dc dc, long now) {
    this.loop = loop;
    this.layout = layout;
    this.dc = dc;
    hasHeardLog = new Inquiry(now);
  }

  /** Call it for each report that does not itself say that its node reads short texts. */
  public Verdict judge(int node, long now) {
    Inquiry early = isEarly.computeIfAbsent(node, _ -> new Inquiry(now));
    if (early.isDue(now)) {
      loop.call(
          node,
          NodeApi.INFO,
          Method.NONE,
          timeout(),
          info -> early.answer = info.isUpTo090(),
          _ -> {});
    }
    if (!coversShortTexts && hasHeardLog.isDue(now)) {
      askLog();
    }
    if (Boolean.FALSE.equals(early.answer) || (!coversShortTexts && hasHeardLog.answer != null)) {
      return Verdict.FIT;
    }
    return coversShortTexts && early.answer != null ? Verdict.OUTDATED : Verdict.UNKNOWN;
  }

  /** A log that refuses is of an early release too, or has no events to give for now. */
  private void askLog() {
    int[] logs = layout.nodes(dc, Role.LOG);
    int[] open = {logs.length};
    Runnable settled =
        () -> {
          if (--open[0] == 0) {
            hasHeardLog.answer = true;
          }
        };
    for (int log : logs) {
      loop.call(
          log,
          ErasureApi.LOG,
          ErasureApi.Orders.none(layout.streams()),
          timeout(),
          report -> {
            for (ErasureApi.ReplicaReport replica : report.replicas()) {
              coversShortTexts |= replica.coversShortTexts();
              hasHeardLog.answer = true;
            }
            settled.run();
          },
          _ -> settled.run());
    }
  }

  private Duration timeout() {
    return TIMEOUT.plusMillis(layout.slackMillis());
  }
}
