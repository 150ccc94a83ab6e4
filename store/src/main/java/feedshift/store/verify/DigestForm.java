package feedshift.store.verify;

import feedshift.core.api.ControlApi;
import feedshift.core.config.NodeApi;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.views.digest.Digest;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a digest the form that control expects. List nodes are upgraded first, and control of
 * release 0.9.0 compares their digests with those of its own release, number by number.
 */
public final class DigestForm {
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);

  private final Loop loop;
  private final IntSupplier leader;

  /** By control node. */
  private final Map<Integer, Boolean> wantsWholeCells = new HashMap<>();

  private final BitSet justAsked = new BitSet();

  public DigestForm(Loop loop, IntSupplier leader) {
    this.loop = loop;
    this.leader = leader;
  }

  public void heard(int control, ControlApi.StoreOrders orders) {
    if (orders.knowsRevisions()) {
      wantsWholeCells.put(control, false);
    } else if (!justAsked.get(control)) {
      justAsked.set(control);
      loop.schedule(ASK_EVERY, () -> justAsked.clear(control));
      loop.call(
          control,
          NodeApi.INFO,
          Method.NONE,
          ASK_EVERY,
          info -> wantsWholeCells.put(control, info.isUpTo090()),
          _ -> {});
    }
  }

  /** The buckets for the next report. Null while they depend on a release that is not known yet. */
  public long @Nullable [] of(Digest digest) {
    Boolean isWhole = wantsWholeCells.get(leader.getAsInt());
    if (isWhole == null) {
      return Arrays.equals(digest.buckets(), digest.wholeCells()) ? digest.buckets() : null;
    }
    return isWhole ? digest.wholeCells() : digest.buckets();
  }

  /**
   * False if the next report may have the earlier form. Its reader may have been upgraded since.
   */
  public boolean isCurrent() {
    return !wantsWholeCells.getOrDefault(leader.getAsInt(), false);
  }
}
