package feedshift.harness.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Seeded clients. The driver may have any number of calls out at once, and has to hand each back
 * through {@link #answered}, with {@link Reply#none} if it gave up.
 */
public final class Traffic {
  private static final int SESSIONS = 4;
  private static final int CURSORS = 50;
  private static final int MOST_UNANSWERED = 200;

  private final SplittableRandom random;
  private final World world;
  private final Refreshes refreshes;

  /** The latest header of each session that has no call out. */
  private final Map<Long, String> idleSessions = new HashMap<>();

  private final ArrayDeque<Call> unanswered = new ArrayDeque<>();

  /** Calls to make at once, to race with or look at a write. */
  private final ArrayDeque<Call> urgent = new ArrayDeque<>();

  private final List<String> nextPages = new ArrayList<>();
  private int writesOut;
  private int quietDc = -1;
  private boolean readsViews;

  /** {@code unixMillis} gives event times, and has to be near the gateways' time. */
  public Traffic(long seed, LongSupplier unixMillis) {
    this(seed, unixMillis, unixMillis);
  }

  /** Where clocks may jump, {@code fastestMillis} is the time by the fastest gateway's. */
  public Traffic(long seed, LongSupplier unixMillis, LongSupplier fastestMillis) {
    random = new SplittableRandom(seed);
    world = new World(random.split(), unixMillis);
    refreshes = new Refreshes(random.split(), fastestMillis);
    World.USERS.subList(0, SESSIONS).forEach(user -> idleSessions.put(user, ""));
  }

  /** Sends a data center's writes to the other one from now on, or nobody's if it is -1. */
  public void setQuiet(int dc) {
    quietDc = dc;
  }

  /** Has some reads use the optional views. Both must serve by the time of the final reads. */
  public void readViews() {
    readsViews = true;
  }

  /** Adds the events that need a cluster's newest version, and the reads that show them. */
  public void sendLaterTypes() {
    world.addLaterTypes();
  }

  /** About three calls in ten are writes. */
  public Call next() {
    return sent(choose());
  }

  /** Counters that change often, for {@link Watches}. */
  public String watchedPath() {
    String path =
        oneIn(2) ? allCounters() : with(allCounters(), "viewer=" + world.any(World.USERS));
    return readsViews && oneIn(2) ? ViewReads.withLikes(path) : path;
  }

  /** After the last {@link #next}: a write to send again, if one is waiting. */
  public Optional<Call> nextResend() {
    return unanswered.isEmpty() ? Optional.empty() : Optional.of(sent(unanswered.removeFirst()));
  }

  /** Has acknowledged writes sent again, as apps do after a data center's loss. */
  public void repeat(List<Call> writes) {
    unanswered.addAll(writes);
  }

  public boolean isEveryWriteAnswered() {
    return writesOut == 0 && unanswered.isEmpty();
  }

  /** To run once every write is answered, no fault is left and ten more seconds have passed. */
  public FinalReads finalReads() {
    return new FinalReads(world, readsViews);
  }

  public void answered(Exchange exchange) {
    Call call = exchange.call();
    Reply reply = exchange.reply();
    if (call.session() != null) {
      idleSessions.put(
          call.session(),
          reply
              .headers()
              .getOrDefault(
                  Call.SESSION_HEADER, call.headers().getOrDefault(Call.SESSION_HEADER, "")));
    }
    if (call.chain() != null) {
      refreshes.answered(exchange, call.chain());
      return;
    }
    if (!call.isWrite()) {
      FinalReads.nextPage(exchange).ifPresent(this::keepNextPage);
      return;
    }
    writesOut--;
    if (reply.isUnknown()) {
      unanswered.add(Call.post(oneIn(4) ? 1 - call.dc() : call.dc(), call.body()));
    } else if (oneIn(2)) {
      Event event = Event.parseLines(call.body()).getLast();
      urgent.add(Call.get(call.dc(), readOf(event, event.actor())));
    }
  }

  private Call sent(Call call) {
    writesOut += call.isWrite() ? 1 : 0;
    return call.isWrite() && call.dc() == quietDc
        ? new Call(1 - quietDc, call.path(), call.body(), call.headers(), call.session(), false)
        : call;
  }

  private Call choose() {
    if (!urgent.isEmpty()) {
      return urgent.removeFirst();
    }
    if (unanswered.size() >= MOST_UNANSWERED ? oneIn(3) : !unanswered.isEmpty() && oneIn(8)) {
      return unanswered.removeFirst();
    }
    boolean mayWrite = unanswered.size() < MOST_UNANSWERED;
    int dc = random.nextInt(2);
    int dice = random.nextInt(100);
    if (world.isEmpty() || (dice < 27 && mayWrite)) {
      return newWrite();
    } else if (dice < 30 && mayWrite) {
      Event past = world.pastEvent();
      return write(
          dc, List.of(past.type().isPostOrComment() && oneIn(2) ? world.rivalOf(past) : past));
    } else if (dice < 42) {
      return sessionCall(dc, mayWrite);
    } else if (dice < 45) {
      return Call.get(dc, Call.STATUS_PATH);
    } else if (dice < 51 && !nextPages.isEmpty()) {
      return Call.get(dc, world.any(nextPages));
    } else if (dice < 60) {
      return refreshes.next(dc);
    }
    return Call.get(dc, readOf(world.pastEvent(), oneIn(4) ? world.any(World.USERS) : -1));
  }

  private Call newWrite() {
    int user = random.nextInt(World.USERS.size());
    int dc = oneIn(6) ? random.nextInt(2) : user % 2;
    List<Event> events = new ArrayList<>(List.of(world.newEvent(World.USERS.get(user))));
    while (oneIn(3)) {
      events.add(
          oneIn(8)
              ? events.getFirst()
              : world.newEvent(oneIn(2) ? World.USERS.get(user) : world.any(World.USERS)));
    }
    if (oneIn(50)) {
      events.add(world.invalidEvent(World.USERS.get(user)));
    } else if (oneIn(20)) {
      urgent.add(write(oneIn(4) ? dc : 1 - dc, events));
    } else if (events.getFirst().type().isPostOrComment() && oneIn(10)) {
      urgent.add(write(oneIn(4) ? dc : 1 - dc, List.of(world.rivalOf(events.getFirst()))));
    }
    return write(dc, events);
  }

  private Call sessionCall(int dc, boolean mayWrite) {
    long user = World.USERS.get(random.nextInt(SESSIONS));
    String token = idleSessions.remove(user);
    if (token == null) {
      return Call.get(dc, readOf(world.pastEvent(), user));
    }
    Call call =
        switch (random.nextInt(4)) {
          case 0 ->
              mayWrite
                  ? write(dc, List.of(world.newEvent(user)))
                  : Call.get(dc, readOf(world.pastEvent(), user));
          case 1 -> Call.get(dc, "/v1/users/" + user + "/counters?viewer=" + user);
          case 2 -> Call.get(dc, with(allCounters(), "viewer=" + user));
          default -> Call.get(dc, readOf(world.pastEvent(), user));
        };
    return call.inSession(user, token);
  }

  private Call write(int dc, List<Event> events) {
    return Call.post(
        dc, events.stream().map(event -> event.toJson(oneIn(2))).collect(Collectors.joining("\n")));
  }

  /** A read that is likely to show an event. {@code viewer} is -1 for none. */
  private String readOf(Event event, long viewer) {
    return event.type().isRestriction()
        ? readOfRestriction(event, viewer)
        : readShowing(event, viewer);
  }

  /** One of its two users reads their own feed or list, or something that the other has done. */
  private String readOfRestriction(Event event, long named) {
    long viewer = named >= 0 ? named : oneIn(2) ? event.actor() : event.target();
    String limit = "?limit=" + (1 + random.nextInt(6));
    return switch (random.nextInt(6)) {
      case 0 -> "/v1/users/" + viewer + "/feed" + limit;
      case 1 -> "/v1/users/" + viewer + (oneIn(2) ? "/mutes" : "/blocks") + limit;
      default ->
          readShowing(
              world.pastEventOf(viewer == event.target() ? event.actor() : event.target()), viewer);
    };
  }

  private String readShowing(Event event, long viewer) {
    if (event.type() == Event.Type.CLOSE) {
      Event ended = world.pastEventEndedBy(event.actor());
      return ended == null
          ? withViewer("/v1/users/" + event.actor() + "/posts", viewer)
          : readShowing(ended, viewer);
    }
    if (!world.hasLaterTypes()) {
      return readOfPosts(event, viewer);
    }
    Event comment = world.commentOf(event);
    if (comment == null) {
      boolean lists = !event.type().namesUser() && oneIn(12);
      String path = lists ? commentsOn(event.post(), viewer) : readOfPosts(event, viewer);
      return oneIn(5) ? CommentReads.withCounts(path) : path;
    }
    String path =
        switch (random.nextInt(6)) {
          case 0 -> withViewer(comment.identity().path(), viewer);
          case 1, 2 -> readOfPosts(comment, viewer);
          default -> commentsOn(comment.post(), viewer);
        };
    return oneIn(4) ? path : CommentReads.withCounts(path);
  }

  private String commentsOn(Identity post, long viewer) {
    String path = withViewer(CommentReads.listOf(post, random), viewer);
    return readsViews && oneIn(4) ? ViewReads.withLikes(path) : path;
  }

  private static String withViewer(String path, long viewer) {
    return viewer < 0 ? path : with(path, "viewer=" + viewer);
  }

  private String readOfPosts(Event event, long viewer) {
    if (readsViews && oneIn(3)) {
      return withViewer(ViewReads.readOf(event, random), viewer);
    }
    String path = plainReadOf(event, viewer);
    return readsViews && oneIn(2) ? ViewReads.withLikes(path) : path;
  }

  private String plainReadOf(Event event, long viewer) {
    String limit = oneIn(30) ? "" : "?limit=" + (oneIn(60) ? 200 : 1 + random.nextInt(12));
    int dice = random.nextInt(10);
    if (dice < 3) {
      long reader =
          viewer >= 0 ? viewer : event.type().namesUser() ? event.actor() : world.any(World.USERS);
      return "/v1/users/" + reader + "/feed" + limit;
    }
    String path;
    if (dice == 3) {
      path = "/v1/users/" + event.actor() + "/counters";
    } else if (dice == 4) {
      path = allCounters();
    } else if (event.type().namesUser() && dice < 8) {
      return "/v1/users/" + (viewer >= 0 ? viewer : event.actor()) + "/follows/" + event.target();
    } else if (event.type().namesUser()) {
      path = "/v1/counters?users=" + event.actor() + "," + event.target();
    } else if ((event.type() == Event.Type.REVIEW
            || event.type() == Event.Type.DELETE
            || event.type().isTakedown())
        && oneIn(3)) {
      path = "/v1/restaurants/" + world.restaurantOf(event.post()) + "/rating";
    } else if (dice < 7) {
      path = event.post().path() + (oneIn(4) ? "/counters" : "");
    } else if (dice < 9 && event.type().isPost()) {
      path = "/v1/restaurants/" + event.target() + (oneIn(5) ? "/counters" : "/feed" + limit);
    } else {
      path = "/v1/users/" + event.post().actor() + "/posts" + limit;
    }
    return withViewer(path, viewer);
  }

  /** Each event is in two counters on different shards, so this read shows a torn snapshot. */
  private String allCounters() {
    String path = FinalReads.ALL_USERS_AND_RESTAURANTS;
    List<Identity> posts = world.posts();
    return posts.isEmpty()
        ? path
        : path
            + "&posts="
            + FinalReads.join(
                Stream.generate(() -> world.mostlyRecent(posts)).limit(10).distinct().toList());
  }

  private void keepNextPage(String path) {
    if (nextPages.size() < CURSORS) {
      nextPages.add(path);
    } else {
      // Low slots are rarely replaced, so that some cursors outlive a cutover.
      nextPages.set(
          CURSORS - 1 - random.nextInt(1 + random.nextInt(1 + random.nextInt(CURSORS))), path);
    }
  }

  static String with(String path, String parameter) {
    return path + (path.contains("?") ? "&" : "?") + parameter;
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }
}
