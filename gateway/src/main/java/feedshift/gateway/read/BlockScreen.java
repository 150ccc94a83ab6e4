package feedshift.gateway.read;

import feedshift.core.api.Cut;
import feedshift.core.api.RestrictionsApi;
import feedshift.core.api.RestrictionsApi.Found;
import feedshift.core.api.RestrictionsApi.ListStretch;
import feedshift.core.api.StoreApi;
import feedshift.core.api.StoreApi.FeedRow;
import feedshift.core.api.StoreApi.Stretch;
import feedshift.core.api.ViewApi.Item;
import feedshift.core.config.ClusterVersion;
import feedshift.core.event.Restrictions;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.core.feed.FeedKind;
import feedshift.gateway.node.Session;
import feedshift.gateway.query.Overlay;
import feedshift.gateway.query.Query;
import feedshift.gateway.query.RestrictedAnswer;
import feedshift.gateway.query.Screened;
import feedshift.gateway.query.UsersAnswer;
import feedshift.gateway.query.ViewValues;
import feedshift.gateway.routing.Countdown;
import feedshift.runtime.Refused;
import feedshift.runtime.SecretHash;
import feedshift.views.restrictions.RestrictionReader;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps everyone on either side of the viewer's blocks out of one read, at one cut. A page asks the
 * viewer's shard only if its own row says that the viewer may have a block. Other reads ask it
 * beside their gather.
 */
final class BlockScreen {
  /** Reads a stretch of a feed's row. */
  interface Rows {
    void ask(Stretch stretch, Consumer<FeedRow> onRow, Consumer<Refused> onRefusal);
  }

  private static final long[] NOBODY = {};

  final Read read;

  /** Whether the attempt at the read has ended. */
  final BooleanSupplier isOver;

  final Consumer<Refused> onFailure;
  private final ReadContext reads;
  private final Cut cut;
  private final long era;
  private final int turn;
  private final Overlay overlay;
  private Found latest = Found.NOTHING;

  BlockScreen(
      Read read,
      BooleanSupplier isOver,
      Cut cut,
      int turn,
      Overlay overlay,
      Consumer<Refused> onFailure) {
    this.isOver = isOver;
    this.read = read;
    this.cut = cut;
    this.turn = turn;
    this.overlay = overlay;
    this.onFailure = onFailure;
    reads = read.reads;
    era = reads.node.era();
  }

  /** Whether a page needs more than its row, if the viewer has no writes outside the cut. */
  static boolean concerns(Query.Page page, FeedRow row) {
    return page.asksAboutViewer() && row.mayBeRestricted();
  }

  /** Does what {@link PageEntries#complete} does, without the entries of blocked authors. */
  void complete(Query.Page page, PageEntries finder, FeedRow row, Consumer<long[]> onEntries) {
    if (!concerns(page, row) && (!page.asksAboutViewer() || overlay.restrictions().isEmpty())) {
      finder.complete(row, onEntries);
      return;
    }
    read.detour("restrictions");
    if (page.kind() == FeedKind.RESTAURANT) {
      finder.screenWith(this);
      finder.complete(row, onEntries);
      return;
    }
    blockedAmong(
        page.kind() == FeedKind.POSTS ? new long[] {page.subject()} : NOBODY,
        blocked -> {
          if (blocked.isEmpty()) {
            finder.complete(row, onEntries);
          } else {
            onEntries.accept(new long[0]);
          }
        },
        onFailure);
  }

  /** After {@link #complete}, how many mutes and blocks have ever applied to the page's feed. */
  long restrictionsOf(Query.Page page) {
    return latest.blocks() + (page.kind() == FeedKind.HOME ? latest.mutes() : 0);
  }

  /** Takes the entries that were read for a stretch, and gives those that it has for the viewer. */
  void entries(Query.Page page, long[] first, Stretch stretch, Rows rows, Consumer<long[]> onKept) {
    Sieve.Source<long[]> source =
        (last, limit, runs, onItems, onRefusal) ->
            rows.ask(
                new Stretch(
                    FeedEntries.key(last, 0), stretch.before(), limit, stretch.deleted(), runs),
                row -> onItems.accept(split(row.entries())),
                onRefusal);
    new Sieve<>(
            this,
            new Sieve.Listing<>(
                List.of(page.kind(), page.subject()),
                entry -> FeedEntries.key(entry, 0),
                FeedKey::author,
                source),
            stretch.limit(),
            kept -> onKept.accept(kept.stream().flatMapToLong(Arrays::stream).toArray()))
        .start(split(first));
  }

  private static List<long[]> split(long[] entries) {
    int width = FeedEntries.WIDTH;
    return IntStream.range(0, FeedEntries.count(entries))
        .mapToObj(i -> Arrays.copyOfRange(entries, i * width, (i + 1) * width))
        .toList();
  }

  /** Asks about an answer's users. The task that it gives is to run when the gather has ended. */
  Runnable besideGather(Screened answer, Runnable onScreened) {
    long[] users = answer.usersToScreen();
    if (!(answer instanceof UsersAnswer)
        && Arrays.stream(users).allMatch(id -> id == read.viewer)) {
      return onScreened;
    }
    Runnable both =
        new Countdown(
            2,
            () -> {
              if (answer instanceof UsersAnswer list && latest.blocks() > 0) {
                sift(list, onScreened);
              } else {
                onScreened.run();
              }
            });
    blockedAmong(
        users,
        blocked -> {
          answer.omit(blocked);
          both.run();
        },
        onFailure);
    return both;
  }

  private void sift(UsersAnswer list, Runnable onScreened) {
    Sieve.Source<Item> source =
        (last, limit, runs, onItems, onRefusal) -> {
          ViewValues more = list.stretch(last, limit, runs);
          ViewGather.fill(reads, more, cut, turn, () -> onItems.accept(more.items()), onRefusal);
        };
    Consumer<List<Item>> onKept =
        kept -> {
          list.firstStretch().setItems(kept);
          onScreened.run();
        };
    new Sieve<>(
            this,
            new Sieve.Listing<>(list.list(), list::keyOf, FeedKey::id, source),
            list.itemsNeeded(),
            onKept)
        .start(list.firstStretch().items());
  }

  /**
   * Reads a stretch of a post's comments, without those of blocked users. If the post's author is
   * one, only {@code onBlocked} runs. A viewer with no blocks pays no further round of calls.
   */
  void comments(
      Query.PostId post, Stretch stretch, Consumer<List<FeedKey>> onKept, Runnable onBlocked) {
    CommentGather gather = new CommentGather(reads, cut, turn);
    if (read.viewer == Session.NOBODY) {
      gather.list(post, stretch, onKept, onFailure);
      return;
    }
    Sieve.Source<FeedKey> source =
        (last, limit, runs, onItems, onRefusal) ->
            gather.list(
                post, new Stretch(last, null, limit, stretch.deleted(), runs), onItems, onRefusal);
    var comments = new Sieve.Listing<>(post, key -> key, FeedKey::author, source);
    List<FeedKey> first = new ArrayList<>();
    Runnable both =
        new Countdown(
            2,
            () -> {
              if (latest.blocked().length > 0) {
                onBlocked.run();
              } else if (latest.blocks() > 0) {
                new Sieve<>(this, comments, stretch.limit(), onKept).start(first);
              } else {
                onKept.accept(first);
              }
            });
    blockedAmong(new long[] {post.author()}, _ -> both.run(), onFailure);
    gather.list(
        post,
        stretch,
        listed -> {
          first.addAll(listed);
          both.run();
        },
        onFailure);
  }

  /** Reads a page of the viewer's mutes or blocks. Only the second shows blocked users. */
  void list(Query.Restricted page, Consumer<RestrictedAnswer> onAnswer) {
    Sieve.Source<Item> source =
        (last, limit, runs, onItems, onRefusal) ->
            ask(
                NOBODY,
                new ListStretch(page.kind(), last, limit, runs),
                found -> onItems.accept(found.items()),
                onRefusal);
    Consumer<List<Item>> onKept = kept -> onAnswer.accept(new RestrictedAnswer(kept, page.limit()));
    var users =
        new Sieve.Listing<>(
            page.kind(),
            item -> new FeedKey(item.time(), item.user(), RestrictionReader.NO_AUTHOR),
            FeedKey::id,
            source);
    int wanted = page.limit() + 1;
    ask(
        NOBODY,
        new ListStretch(page.kind(), page.after(), wanted, List.of()),
        found -> {
          if (page.kind() == Restrictions.Kind.MUTE && found.blocks() > 0) {
            new Sieve<>(this, users, wanted, onKept).start(found.items());
          } else {
            onKept.accept(found.items());
          }
        },
        onFailure);
  }

  /**
   * What the viewer's shard has last said holds for this moment. There is none while the viewer's
   * own events lie over the cut, or once another era has begun.
   */
  BlockedRuns.@Nullable Moment moment() {
    return overlay.restrictions().isEmpty() && reads.node.era() == era
        ? new BlockedRuns.Moment(era, cut.number(), latest.steadyFrom())
        : null;
  }

  void blockedAmong(long[] users, Consumer<LongSet> onBlocked, Consumer<Refused> onRefusal) {
    ask(
        users,
        null,
        found -> {
          LongSet blocked = SecretHash.newSet();
          Arrays.stream(found.blocked()).forEach(blocked::add);
          onBlocked.accept(blocked);
        },
        onRefusal);
  }

  private void ask(
      long[] users,
      @Nullable ListStretch list,
      Consumer<Found> onFound,
      Consumer<Refused> onRefusal) {
    int shard = cut.sharding(reads.node.layout()).feedsOf(read.viewer);
    int epoch = cut.epochs()[shard];
    var query =
        new RestrictionsApi.Query(
            cut.number(),
            epoch,
            read.viewer,
            overlay.restrictions(),
            users,
            list,
            reads.identityOf(cut));
    Consumer<Found> note =
        found -> {
          read.times.waitedFor(ReadTimes.Stage.ROW);
          latest = found;
          onFound.accept(found);
        };
    Runnable call =
        () -> reads.askStore(reads.restrictions, shard, cut, turn, query, note, onRefusal);
    if (reads.node.layout().isAtLeast(ClusterVersion.V0_11_0) || !query.own().isEmpty()) {
      call.run();
      return;
    }
    // The store may be too old for that call. Yet another gateway may have heard of the version
    // sooner, and saved a block. Stores of any release answer this one, and only new ones say yes.
    var probe =
        new StoreApi.FeedQuery(
            cut.number(),
            epoch,
            FeedKind.HOME,
            read.viewer,
            new Stretch(null, 1),
            List.of(),
            query.identity(),
            read.viewer,
            false);
    reads.askStore(
        reads.feeds,
        shard,
        cut,
        turn,
        probe,
        row -> {
          if (row.mayBeRestricted()) {
            call.run();
          } else {
            note.accept(Found.NOTHING);
          }
        },
        onRefusal);
  }
}
