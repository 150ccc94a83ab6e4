package feedshift.harness;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Every event of a run, as a pure function of the seed. Each data center has a stream of events:
 * the history, then the rounds of live traffic. An event is named by its kind and its number within
 * that kind. Users, posts and restaurants are dense numbers here, and random ids on the wire. An
 * event, its actor and a post are at home in data center {@code number % 2}.
 *
 * <p>A shape may add {@link SideStream}s. Their events are numbered after the main stream's, so
 * those numbers hold only for one list of rounds. Their ids do not depend on it.
 */
final class Workload {
  static final long HISTORY_START_MS = 1_735_689_600_000L;
  static final long HISTORY_SPAN_MS = Duration.ofDays(365).toMillis();

  private static final int LATEST_MS = 60_000;
  private static final int KIND_BITS = 3;
  private static final int STREAM_SHIFT = 56;
  private static final int MAIN = -1;
  private static final int CHUNK = 1 << 16;
  private static final int TRENDS = 64;

  private final Scale scale;
  private final Shape shape;
  private final List<Round> rounds;
  private final Dice actors;
  private final Dice subjects;
  private final Dice delays;
  private final Dice bodies;
  private final Ids userIds;
  private final Ids restaurantIds;
  private final Ids eventIds;
  private final FollowGraph graph;
  private final Zipf restaurantSkew;
  private final Zipf postSkew;
  private final int trendPosts;
  private final List<SideStream> sideStreams;

  /** For each kind, the first number of each side stream, and then the count of all events. */
  private final long[][] sideStarts = new long[Kind.values().length][];

  Workload(long seed, Scale scale, List<Round> rounds) {
    this(seed, scale, Shape.STANDARD, rounds);
  }

  Workload(long seed, Scale scale, Shape shape, List<Round> rounds) {
    this.scale = scale;
    this.shape = shape;
    this.rounds = List.copyOf(rounds);
    Dice dice = new Dice(seed).fork(scale.cycles());
    actors = dice.fork(1);
    subjects = dice.fork(2);
    delays = dice.fork(3);
    bodies = dice.fork(4);
    userIds = new Ids(dice.roll(5));
    restaurantIds = new Ids(dice.roll(6));
    eventIds = new Ids(dice.roll(7));
    graph = new FollowGraph(scale, dice.fork(8));
    restaurantSkew = new Zipf(scale.restaurants());
    postSkew = new Zipf((int) inHistory(Kind.POST));
    trendPosts = (int) inHistory(Kind.POST) / TRENDS;
    sideStreams = shape.sideStreams(scale, dice.fork(9));
    long liveCycles = rounds.stream().mapToLong(Round::cycles).sum();
    for (Kind kind : Kind.values()) {
      long[] starts = new long[sideStreams.size() + 1];
      starts[0] = inHistory(kind) + 2 * liveCycles * Mix.LIVE.share(kind);
      for (int side = 0; side < sideStreams.size(); side++) {
        starts[side + 1] = 2 * sideStreams.get(side).mix().countBefore(kind, sideLength(side));
      }
      Arrays.parallelPrefix(starts, Long::sum);
      sideStarts[kind.ordinal()] = starts;
    }
  }

  Scale scale() {
    return scale;
  }

  /** The scale's users, and then the shape's own. */
  int users() {
    return scale.users() + shape.extraUsers();
  }

  List<SideStream> sideStreams() {
    return sideStreams;
  }

  /** The length of a side stream in each data center. */
  long sideLength(int side) {
    return sideStreams.get(side).historyEvents()
        + rounds.stream().mapToLong(round -> round.sideEvents().get(side)).sum();
  }

  /** This workload's number for an event that a side stream knows by its own number. */
  long sideNumber(int side, Kind kind, long number) {
    return sideStarts[kind.ordinal()][side] + number;
  }

  /** The same for a post of the side stream with this name. */
  int sidePost(String stream, long number) {
    int side = 0;
    while (!sideStreams.get(side).name().equals(stream)) {
      side++;
    }
    return (int) sideNumber(side, Kind.POST, number);
  }

  /** The events of every stream in both data centers. */
  long events() {
    return Arrays.stream(Kind.values()).mapToLong(this::count).sum();
  }

  /** The length of each data center's main stream. */
  long length() {
    return scale.historyEvents() + rounds.stream().mapToLong(Round::events).sum();
  }

  /** The events of a kind in both data centers. */
  long count(Kind kind) {
    return sideStarts[kind.ordinal()][sideStreams.size()];
  }

  /** The numbers of the wanted events of a kind, found on all cores. */
  long[] select(Kind kind, LongPredicate wanted) {
    return chunks(kind).flatMap(chunk -> numbers(kind, chunk).filter(wanted)).toArray();
  }

  LongStream chunks(Kind kind) {
    return LongStream.range(0, Math.ceilDiv(count(kind), CHUNK)).parallel();
  }

  LongStream numbers(Kind kind, long chunk) {
    return LongStream.range(chunk * CHUNK, Math.min(count(kind), (chunk + 1) * CHUNK));
  }

  long inHistory(Kind kind) {
    return 2L * scale.cycles() * Mix.HISTORY.share(kind);
  }

  Kind kindAt(long position) {
    long live = position - scale.historyEvents();
    return live < 0 ? Mix.HISTORY.kindAt(position) : Mix.LIVE.kindAt(live);
  }

  long numberAt(int dc, long position) {
    long live = position - scale.historyEvents();
    return live < 0
        ? 2 * Mix.HISTORY.rankAt(position) + dc
        : inHistory(Mix.LIVE.kindAt(live)) + 2 * Mix.LIVE.rankAt(live) + dc;
  }

  long positionOf(Kind kind, long number) {
    long live = number - inHistory(kind);
    return live < 0
        ? Mix.HISTORY.positionOf(kind, number / 2)
        : scale.historyEvents() + Mix.LIVE.positionOf(kind, live / 2);
  }

  /** The events of a kind in the cycles before a position, or in the first cycle. */
  long countBefore(Kind kind, long position) {
    long live = position - scale.historyEvents();
    return live < 0
        ? 2 * Math.max(1, position / Mix.HISTORY.length()) * Mix.HISTORY.share(kind)
        : inHistory(kind) + 2 * (live / Mix.LIVE.length()) * Mix.LIVE.share(kind);
  }

  long userId(int user) {
    return userIds.id(user);
  }

  long userWithId(long id) {
    return userIds.number(id);
  }

  long restaurantId(int restaurant) {
    return restaurantIds.id(restaurant);
  }

  long eventId(Kind kind, long number) {
    return eventIds.id(key(kind, number));
  }

  /** The post with this id, or -1 if this workload has none. */
  int postWithId(long id) {
    long key = eventIds.number(id);
    int side = (int) (key >>> STREAM_SHIFT) - 1;
    if (side >= sideStreams.size()) {
      return -1;
    }
    long own = (key & (1L << STREAM_SHIFT) - 1) >>> KIND_BITS;
    long number = side == MAIN ? own : sideNumber(side, Kind.POST, own);
    return number < count(Kind.POST) && key == key(Kind.POST, number) ? (int) number : -1;
  }

  Page.Place placeOf(int post) {
    return new Page.Place(
        time(Kind.POST, post), eventId(Kind.POST, post), userId(actor(Kind.POST, post)));
  }

  /** Names an event by its stream, its number there and its kind. */
  private long key(Kind kind, long number) {
    int side = sideOf(kind, number);
    return (side + 1L) << STREAM_SHIFT
        | ownNumber(side, kind, number) << KIND_BITS
        | kind.ordinal();
  }

  private int sideOf(Kind kind, long number) {
    long[] starts = sideStarts[kind.ordinal()];
    int side = MAIN;
    while (side + 1 < sideStreams.size() && number >= starts[side + 1]) {
      side++;
    }
    return side;
  }

  private long ownNumber(int side, Kind kind, long number) {
    return side == MAIN ? number : number - sideStarts[kind.ordinal()][side];
  }

  /** The actor's counter that an event raises, which also gives its type. */
  Counter counter(Kind kind, long number) {
    return switch (kind) {
      case POST -> {
        long roll = bodies.roll(key(kind, number));
        yield Dice.chance(roll, 20)
            ? Counter.REVIEWS
            : Dice.chance(roll, 50) ? Counter.PHOTOS : Counter.CHECKINS;
      }
      case LIKE -> Counter.LIKES;
      case UNLIKE -> Counter.UNLIKES;
      case EDIT -> Counter.EDITS;
      case DELETE -> Counter.DELETES;
      case FOLLOW -> Counter.FOLLOWS;
      case UNFOLLOW -> Counter.UNFOLLOWS;
    };
  }

  int actor(Kind kind, long number) {
    int side = sideOf(kind, number);
    if (side != MAIN && kind != Kind.EDIT && kind != Kind.DELETE) {
      return sideStreams.get(side).rules().actor(kind, ownNumber(side, kind, number));
    }
    return switch (kind) {
      case POST, LIKE, UNLIKE -> anyActive(kind, firstTap(kind, number));
      case EDIT, DELETE -> actor(Kind.POST, subject(kind, number));
      case FOLLOW, UNFOLLOW -> (int) (pair(kind, number) >>> 32);
    };
  }

  /** A post's restaurant, a follow's or unfollow's user, or else the post that the event names. */
  int subject(Kind kind, long number) {
    int side = sideOf(kind, number);
    if (side != MAIN && kind != Kind.POST) {
      return sideStreams.get(side).rules().subject(this, kind, ownNumber(side, kind, number));
    }
    return switch (kind) {
      case POST -> popularRestaurant(subjects.roll(key(kind, number)));
      case LIKE, UNLIKE -> {
        long first = firstTap(kind, number);
        yield popularPost(subjects.roll(key(kind, first)), positionOf(kind, first));
      }
      case EDIT -> (int) earlier(Kind.POST, kind, number);
      case DELETE -> (int) earlier(Kind.POST, kind, number) | 2;
      case FOLLOW, UNFOLLOW -> (int) pair(kind, number);
    };
  }

  BitSet deletedPosts() {
    BitSet deleted = new BitSet();
    for (long delete = 0, end = count(Kind.DELETE); delete < end; delete++) {
      deleted.set(subject(Kind.DELETE, delete));
    }
    return deleted;
  }

  /** Half of the posts are never deleted, so a probe can insist on finding them. */
  static boolean isPermanent(long post) {
    return (post & 2) == 0;
  }

  int popularRestaurant(long roll) {
    return restaurantSkew.rank(roll);
  }

  /**
   * Zipf over posts, newest first. Most likes count back from a mark that moves in rare steps, so
   * that a hot post stays hot for a while. The rest count back from the newest post.
   */
  int popularPost(long roll, long position) {
    int posts = (int) countBefore(Kind.POST, position);
    int mark = posts < trendPosts || Dice.chance(roll, 10) ? posts : posts - posts % trendPosts;
    return mark - 1 - postSkew.rank(roll) % mark;
  }

  /** The posts that were the most liked at some time. */
  IntStream hotPosts() {
    return IntStream.rangeClosed(1, (int) sideStarts[Kind.POST.ordinal()][0] / trendPosts)
        .map(step -> step * trendPosts - 1);
  }

  long time(Kind kind, long number) {
    long roll = delays.roll(key(kind, number));
    int side = sideOf(kind, number);
    if (side != MAIN) {
      SideStream stream = sideStreams.get(side);
      long position = stream.mix().positionOf(kind, ownNumber(side, kind, number) / 2);
      return stream.rules().time(position, roll, sideTimeAt(side, position));
    }
    return dueTime(kind, number) - (Dice.chance(roll, 1) ? Dice.below(roll, LATEST_MS) : 0);
  }

  /** The time of an event of the main stream, unless it is one of the few that are dated back. */
  long dueTime(Kind kind, long number) {
    return timeAt(positionOf(kind, number));
  }

  /** Whether one event outranks another, by time and then by id. */
  boolean isLater(Kind kind, long number, Kind otherKind, long other) {
    int byTime = Long.compare(time(kind, number), time(otherKind, other));
    return byTime != 0 ? byTime > 0 : eventId(kind, number) > eventId(otherKind, other);
  }

  private long sideTimeAt(int side, long position) {
    SideStream stream = sideStreams.get(side);
    long live = position - stream.historyEvents();
    if (live < 0) {
      return timeInHistory(position, stream.historyEvents());
    }
    long first = 0;
    for (int i = 0; ; i++) {
      Round round = rounds.get(i);
      if (live < first + round.sideEvents().get(side)) {
        return round.startMs() + stream.pace().dueMs(first, live);
      }
      first += round.sideEvents().get(side);
    }
  }

  private static long timeInHistory(long position, long events) {
    return HISTORY_START_MS + (long) ((double) position / events * HISTORY_SPAN_MS);
  }

  private long timeAt(long position) {
    long live = position - scale.historyEvents();
    if (live < 0) {
      return timeInHistory(position, scale.historyEvents());
    }
    for (int i = 0; ; i++) {
      Round round = rounds.get(i);
      if (live < round.events()) {
        return round.startMs() + (long) (live * 1000 / round.eventsPerSecond());
      }
      live -= round.events();
    }
  }

  int rating(long post) {
    return 1 + (int) ((textRoll(Kind.POST, post) >>> 16 & 0xFF) % 5);
  }

  String text(Kind kind, long number) {
    return Words.text(textRoll(kind, number), textLength(kind, number));
  }

  /** Chooses the words of a post or an edit. */
  long textRoll(Kind kind, long number) {
    return bodies.roll(key(kind, number));
  }

  /** A photo's text and its URL come to 120 bytes on average. */
  int textLength(Kind kind, long number) {
    int mean =
        switch (counter(Kind.POST, kind == Kind.POST ? number : subject(kind, number))) {
          case REVIEWS -> 600;
          case PHOTOS -> 66;
          default -> 40;
        };
    return mean / 2 + (int) ((textRoll(kind, number) >>> 24 & 0xFFFF) % (mean + 1));
  }

  /** In the social shape, every twentieth like repeats the user and post of its home's last one. */
  private long firstTap(Kind kind, long number) {
    boolean isSecond = shape == Shape.SOCIAL && kind == Kind.LIKE && number / 2 % 20 == 19;
    return isSecond ? number - 2 : number;
  }

  private int anyActive(Kind kind, long number) {
    return (int) (2 * Dice.below(actors.roll(key(kind, number)), scale.actives() / 2) + number % 2);
  }

  /**
   * An earlier event with the same home: half the time of any age, else most likely a recent one.
   */
  private long earlier(Kind wanted, Kind kind, long number) {
    long choices = countBefore(wanted, positionOf(kind, number)) / 2;
    long roll = subjects.roll(key(kind, number));
    long age = Dice.chance(roll, 50) ? Dice.below(roll, choices) : postSkew.rank(roll) % choices;
    return 2 * (choices - 1 - age) + number % 2;
  }

  /** The follower in the high half, and the followed user in the low half. */
  private long pair(Kind kind, long number) {
    if (kind == Kind.UNFOLLOW) {
      return pair(Kind.FOLLOW, earlier(Kind.FOLLOW, kind, number));
    }
    if (number < inHistory(kind)) {
      return pairInHistory(number);
    }
    boolean again = Dice.chance(actors.roll(key(kind, number)), 10);
    if (again && countBefore(Kind.UNFOLLOW, positionOf(kind, number)) > 0) {
      return pair(Kind.UNFOLLOW, earlier(Kind.UNFOLLOW, kind, number));
    }
    return pairInSlot(anyActive(kind, number), number);
  }

  /** Seven follows in eight fill the active users' slots, and the eighth the other users'. */
  private long pairInHistory(long number) {
    int dc = (int) (number % 2);
    long rank = number / 2;
    boolean active = rank % 8 != 7;
    long turn = active ? rank - rank / 8 : rank / 8;
    int users = (active ? scale.actives() : scale.users() - scale.actives()) / 2;
    return pairInSlot((active ? 0 : scale.actives()) + 2 * (int) (turn % users) + dc, turn / users);
  }

  private long pairInSlot(int user, long slot) {
    return (long) user << 32 | graph.followee(user, slot);
  }
}
