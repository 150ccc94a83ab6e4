package feedshift.core.api;

import feedshift.core.config.View;
import feedshift.core.feed.BlockedRun;
import feedshift.runtime.Bytes;
import feedshift.runtime.Method;
import feedshift.runtime.SecretHash;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The calls and records of the optional views. */
public final class ViewApi {
  /** Each view has this many call ids, above those of the main tables. */
  private static final int IDS_PER_VIEW = 1000;

  /** Those of a keyed edition are further up, by a multiple of this. */
  private static final int IDS_PER_KEY = 1 << 15;

  private ViewApi() {}

  /**
   * A view as it is derived under one key. The key goes into the hashes that place its rows, so
   * that nobody can choose ids which collide. Releases before 0.10.0 had none, and a node holds
   * both editions while such a view is rebuilt. See journal/keyed-views.md.
   *
   * @param key a secret, or 0 for none
   */
  public record Edition(View view, long key) {
    /** A new edition. {@code salt} tells it from others that this process has drawn. */
    public static Edition drawn(View view, long salt) {
      return new Edition(view, Bytes.mix(SecretHash.forStoredKeys() + view.ordinal(), salt) | 1);
    }

    public boolean isKeyed() {
      return key != 0;
    }

    /** Tells keys apart in the names of files, without giving them away. */
    public int fingerprint() {
      return Long.hashCode(Bytes.mix(key));
    }

    /** The call by which store nodes do for its copies what {@code main} does for the main ones. */
    public <Q, R> Method<Q, R> callFor(Method<Q, R> main) {
      return shifted(view, main, isKeyed() ? IDS_PER_KEY * (1 + (fingerprint() >>> 17)) : 0);
    }

    @Override
    public String toString() {
      return view + (isKeyed() ? "-%08x".formatted(fingerprint()) : "");
    }
  }

  /** The call that does for a view's copies what {@code main} does for the main ones. */
  public static <Q, R> Method<Q, R> forView(View view, Method<Q, R> main) {
    return shifted(view, main, 0);
  }

  private static <Q, R> Method<Q, R> shifted(View view, Method<Q, R> main, int ids) {
    return new Method<>(
        ids + IDS_PER_VIEW * (view.ordinal() + 1) + main.id(),
        view + "_" + main.name(),
        main.request(),
        main.answer(),
        main.storeRead());
  }

  /** How far a view is. Control's log stores ordinals. */
  public enum Phase {
    OFF,
    /** Store nodes replay the log for it, and nothing waits for them. */
    BUILDING,
    /** It counts as a part of each copy, so cuts wait for it and digests cover it. */
    VERIFYING,
    SERVING;

    public boolean isPartOfCopies() {
      return this == VERIFYING || this == SERVING;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One edition of a view that has been enabled.
   *
   * @param firstCut the digests of this cut and of later ones cover it, once it is past its build
   * @param key that of its {@link Edition}
   */
  public record State(View view, Phase phase, long firstCut, long key) {
    public State(Edition edition, Phase phase, long firstCut) {
      this(edition.view(), phase, firstCut, edition.key());
    }

    public static State fromTheStart(Edition edition) {
      return new State(edition, Phase.SERVING, 0);
    }

    public Edition edition() {
      return new Edition(view, key);
    }

    public boolean isDigestedAt(long cut) {
      return phase.isPartOfCopies() && cut >= firstCut;
    }
  }

  /**
   * The views that a data center has enabled, as control has recorded them. An edition that is to
   * replace another comes after it.
   */
  public record States(List<State> enabled) {
    /**
     * The views of a data center that is refilled: its earlier ones, and any others of the
     * survivor. One that was not built yet may not fit, so nothing waits for it.
     */
    public static @Nullable States afterRefill(
        @Nullable States earlier, @Nullable States survivors) {
      List<State> enabled =
          Arrays.stream(View.values())
              .map(view -> of(view, of(view, earlier).phase == Phase.OFF ? survivors : earlier))
              .filter(state -> state.phase != Phase.OFF)
              .map(state ->
                  state.phase.isPartOfCopies() ? State.fromTheStart(state.edition()) : state)
              .toList();
      return enabled.isEmpty() ? null : new States(enabled);
    }

    /** The edition of a view that serves, or else is the first to do so. */
    public static State of(View view, @Nullable States states) {
      if (states != null) {
        for (State state : states.enabled) {
          if (state.view == view) {
            return state;
          }
        }
      }
      return new State(view, Phase.OFF, 0, 0);
    }
  }

  /**
   * A store node's work on a view that does not serve yet.
   *
   * @param progress from 0 to 1
   * @param keepsUp whether the view keeps up with each of its main copies
   * @param unverified the shards whose main copy has passed a verification, and whose view has not
   * @param shortage what a lack of memory or disk keeps it from, or empty
   * @param key that of its {@link Edition}
   */
  public record Build(
      View view, double progress, boolean keepsUp, int[] unverified, String shortage, long key) {}

  /**
   * A view, as an operator sees it.
   *
   * @param detail what it waits for, or empty
   * @param blocked whether that wait takes an operator, as a dead node or a full disk does
   */
  public record Status(View view, Phase phase, double progress, String detail, boolean blocked) {}

  /** All that a read needs of one view from one node. */
  public static final Method<ReadQuery, Found> READ =
      Method.of(901, "read_view", ReadQuery.class, Found.class).asStoreRead();

  /**
   * Cells, and perhaps a stretch of a list, at one cut.
   *
   * @param epochs the epoch of every shard, as the caller knows it for this cut
   * @param cells the shard, table, row and column of each. Rows are named as they are with no key
   * @param owners for each cell, the id whose keyed hash moves its row, or -1 if none does
   */
  public record ReadQuery(
      long cut,
      int[] epochs,
      View view,
      long[] cells,
      @Nullable ListStretch list,
      @Nullable CutIdentity identity,
      long[] owners) {
    public static final int CELL_WIDTH = 4;
  }

  /**
   * Up to {@code limit} of one owner's items in a row, from its start or after a place.
   *
   * @param blocked as a feed's stretch has them
   */
  public record ListStretch(
      int shard,
      int table,
      long row,
      long owner,
      @Nullable Item after,
      int limit,
      List<BlockedRun> blocked) {}

  /** An item of a list. The natural order is the list's: newest first, and then by falling id. */
  public record Item(long time, long user) implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      return time != other.time ? Long.compare(other.time, time) : Long.compare(other.user, user);
    }
  }

  /** Each cell's value, which is empty if there is none, and the list's items. */
  public record Found(List<byte[]> cells, List<Item> items) {}
}
