package feedshift.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * A series of calls, each of which sees all that the earlier ones wrote or saw, in either data
 * center. Threads may share one, but its calls take turns, so give each user their own.
 */
public final class Session {
  private static final int PAGE_SIZE = 50;

  /** A token with this many joined parts still fits in a cookie. */
  private static final int MOST_PARTS = 4;

  record Follows(boolean follows) {}

  private final Transport transport;
  private final RefusedTokens refused;
  private final Lock turn = new ReentrantLock();
  private final AtomicLong endedCalls = new AtomicLong();
  private volatile HeldToken token;
  private volatile long viewer = RefusedTokens.ANYONE;
  private volatile String viewerParameter = "";
  private volatile boolean includesLikes;
  private volatile boolean includesComments;
  private volatile Duration behind = Duration.ZERO;

  Session(Transport transport, HeldToken token) {
    this.transport = transport;
    this.token = token;
    refused = transport.refused();
  }

  /** Names the reader, who then sees their own writes at once, whichever session made them. */
  public Session viewer(long user) {
    viewer = user;
    viewerParameter = "&viewer=" + user;
    return this;
  }

  /**
   * Has each entry, and each post's counters, say how many like it now. An entry also says whether
   * the viewer does. It needs the view likes.
   */
  public Session includeLikes() {
    includesLikes = true;
    return this;
  }

  /** Has each entry and each comment say how many comments it has. */
  public Session includeComments() {
    includesComments = true;
    return this;
  }

  String included() {
    if (includesComments) {
      return includesLikes ? "&include=likes,comments" : "&include=comments";
    }
    return includedInCounters();
  }

  private String includedInCounters() {
    return includesLikes ? "&include=likes" : "";
  }

  /** The state of this session, to keep in a cookie and pass to {@link Feedshift#resume}. */
  public String token() {
    return token.toString();
  }

  /**
   * For how long the data center that answered the last read had lacked the other's events, as in a
   * partition. Zero if that answer was fresh.
   */
  public Duration behind() {
    return behind;
  }

  /** Saves one event, and throws a {@link RefusedException} if it is invalid or in conflict. */
  public void save(Event event) {
    if (!save(List.of(event)).conflicts().isEmpty()) {
      throw conflict();
    }
  }

  /**
   * Saves events in their order, in as few requests as the limits and the link allow. If it throws,
   * earlier requests may be saved; passing all the events again is safe.
   */
  public Receipt save(List<Event> events) {
    int saved = 0;
    int duplicates = 0;
    int savedEarlier = 0;
    List<Integer> conflicts = new ArrayList<>();
    for (int first = 0; first < events.size(); ) {
      Transport.Outcome outcome = write(events.subList(first, events.size()));
      Receipt receipt = outcome.answer().receipt(first);
      first += outcome.events();
      // What a refused attempt saved comes back as duplicates, in this request or a later one.
      savedEarlier += outcome.savedEarlier();
      int ownRepeats = Math.min(savedEarlier, receipt.duplicates());
      savedEarlier -= ownRepeats;
      saved += receipt.saved() + ownRepeats;
      duplicates += receipt.duplicates() - ownRepeats;
      conflicts.addAll(receipt.conflicts());
    }
    return new Receipt(saved, duplicates, List.copyOf(conflicts));
  }

  /** The posts by a user and by everyone they follow. */
  public Feed homeFeed(long user) {
    return new Feed(this, "/v1/users/" + user + "/feed", user, PAGE_SIZE, null);
  }

  public Feed posts(long user) {
    return new Feed(this, "/v1/users/" + user + "/posts", RefusedTokens.ANYONE, PAGE_SIZE, null);
  }

  public Feed restaurantFeed(long restaurant) {
    return new Feed(
        this, "/v1/restaurants/" + restaurant + "/feed", RefusedTokens.ANYONE, PAGE_SIZE, null);
  }

  /** A post, unless it is unknown, deleted or taken down. */
  public Optional<Entry> post(PostId post) {
    return readOne(post)
        .filter(found -> !isComment(found))
        .map(found -> Answer.convert(found, Entry.class));
  }

  /** The same for a comment. */
  public Optional<Comment> comment(PostId comment) {
    return readOne(comment)
        .filter(Session::isComment)
        .map(found -> Answer.convert(found, Comment.class));
  }

  /** The comments on a post, or the direct replies to a comment. */
  public Comments comments(PostId post) {
    return new Comments(this, pathOf(post) + "/comments", PAGE_SIZE);
  }

  private Optional<JsonNode> readOne(PostId post) {
    Answer answer = read(pathOf(post), included());
    return answer.saysPostIsAbsent()
        ? Optional.empty()
        : Optional.of(answer.expect(JsonNode.class));
  }

  private static boolean isComment(JsonNode entry) {
    return entry.path("type").asString("").equals("comment");
  }

  private static String pathOf(PostId post) {
    return "/v1/users/" + post.author() + "/posts/" + post.id();
  }

  /** Up to 200 posts from one snapshot, in the given order, less those that are not shown. */
  public Map<PostId, Entry> posts(Collection<PostId> posts) {
    JsonNode answers =
        read("/v1/posts", "ids=" + joined(posts) + included()).expect(JsonNode.class).path("posts");
    Map<PostId, Entry> found = new LinkedHashMap<>();
    for (PostId post : posts) {
      JsonNode entry = answers.path(post.toString());
      if (entry.isObject() && !isComment(entry)) {
        found.put(post, Answer.convert(entry, Entry.class));
      }
    }
    return Collections.unmodifiableMap(found);
  }

  public Rating rating(long restaurant) {
    return read("/v1/restaurants/" + restaurant + "/rating", "").expect(Rating.class);
  }

  /** Whether a user now follows another. It includes that user's own writes. */
  public boolean follows(long user, long other) {
    return read("/v1/users/" + user + "/follows/" + other, "").expect(Follows.class).follows();
  }

  /** The users who like a post now. It needs the view likes. */
  public Users likers(PostId post) {
    return new Users(this, pathOf(post) + "/likers", PAGE_SIZE);
  }

  /** The users who follow a user. It needs the view graph. */
  public Users followers(long user) {
    return new Users(this, "/v1/users/" + user + "/followers", PAGE_SIZE);
  }

  /** The users whom a user follows, with that user's own writes. It needs the view graph. */
  public Users following(long user) {
    return new Users(this, "/v1/users/" + user + "/following", PAGE_SIZE);
  }

  /** The users whom a user has muted, with that user's own writes. */
  public Users mutes(long user) {
    return new Users(this, "/v1/users/" + user + "/mutes", PAGE_SIZE);
  }

  /** The same for those whom the user has blocked. */
  public Users blocks(long user) {
    return new Users(this, "/v1/users/" + user + "/blocks", PAGE_SIZE);
  }

  /** The totals of up to 500 subjects in all. It needs the view graph. */
  public Totals totals(Collection<Long> users, Collection<Long> restaurants) {
    return read("/v1/totals", "users=" + joined(users) + "&restaurants=" + joined(restaurants))
        .expect(Totals.class);
  }

  /** The counters of up to 500 subjects in all. */
  public Counters counters(
      Collection<Long> users, Collection<Long> restaurants, Collection<PostId> posts) {
    return read("/v1/counters", countersQuery(users, restaurants, posts)).expect(Counters.class);
  }

  /** The same counters at once and after each change, until the watch is closed. */
  public CounterWatch watchCounters(
      Collection<Long> users, Collection<Long> restaurants, Collection<PostId> posts) {
    String path = "/v1/counters?" + countersQuery(users, restaurants, posts) + viewerParameter;
    return new CounterWatch(transport, this, path);
  }

  private String countersQuery(
      Collection<Long> users, Collection<Long> restaurants, Collection<PostId> posts) {
    return "users=%s&restaurants=%s&posts=%s%s"
        .formatted(joined(users), joined(restaurants), joined(posts), includedInCounters());
  }

  Answer read(String path, String query) {
    return read(path, query, RefusedTokens.ANYONE);
  }

  /** The owner is that of a home feed, who may be presumed to be its reader. */
  Answer read(String path, String query, long owner) {
    return inTurn(() -> {
      HeldToken sent = token;
      String origin = refused.origins.of(sent);
      Answer answer = transport.read(path + "?" + query + viewerParameter, sent.text());
      behind = answer.behind();
      return take(sent, origin, answer, owner);
    });
  }

  /** Goes on with a read's token, and throws if the read has told of a loss. */
  private Answer take(HeldToken sent, String origin, Answer answer, long owner) {
    keepToken(sent, answer);
    if (answer.status() != 409) {
      refused.origins.note(token, origin);
      return answer;
    }
    if (viewerParameter.isEmpty()) {
      refused.presume(sent, owner, answer);
    } else {
      refused.add(sent, viewer, answer);
    }
    throw answer.refusal().ofLoss(sent, RefusedTokens.historyIn(answer));
  }

  /** How many of the app's reads and writes have ended. */
  long endedCalls() {
    return endedCalls.get();
  }

  HeldToken tokenAfterEarlierCalls() throws InterruptedException {
    turn.lockInterruptibly();
    try {
      return token;
    } finally {
      turn.unlock();
    }
  }

  /** Throws a watch's refusal as a read's, unless it is of a token that has been replaced since. */
  synchronized void throwUnlessOutdated(HeldToken sent, Answer answer) {
    if (!answer.refusal().field().equals(Transport.SESSION_HEADER)) {
      throw answer.refusal();
    }
    if (sent.equals(token)) {
      throw take(sent, refused.origins.of(sent), answer, RefusedTokens.ANYONE).refusal();
    }
  }

  /**
   * Takes in a watch's event. If many watches have joined their ids to the token, a plain read of
   * the watch's path first has a gateway make one token of them.
   */
  void saw(String included, String id, String path) throws InterruptedException {
    if (join(included, id, MOST_PARTS)) {
      return;
    }
    turn.lockInterruptibly();
    try {
      if (!join(included, id, MOST_PARTS)) {
        HeldToken sent = token;
        take(
                sent,
                refused.origins.of(sent),
                transport.read(path, sent.text()),
                RefusedTokens.ANYONE)
            .expect(JsonNode.class);
        join(included, id, Integer.MAX_VALUE);
      }
    } finally {
      turn.unlock();
    }
  }

  private synchronized boolean join(String included, String id, int mostParts) {
    HeldToken joined = token.renewed(included, id);
    if (joined.parts() > mostParts) {
      return false;
    }
    refused.origins.note(joined, refused.origins.of(token));
    token = joined;
    return true;
  }

  static RefusedException conflict() {
    return new RefusedException(
        409, "this actor and id were saved before with other content", 0, "id", new int[0]);
  }

  private Transport.Outcome write(List<Event> events) {
    return inTurn(() -> {
      HeldToken sent = token;
      String origin = refused.origins.of(sent);
      Transport.Outcome outcome =
          transport.writeFirst(events, Transport.SESSION_HEADER, sent.text());
      keepToken(sent, outcome.answer());
      refused.origins.note(token, origin);
      return outcome;
    });
  }

  /**
   * Only a gateway can merge tokens, so each call must start from the last one's. A monitor would
   * tie up a virtual thread's carrier for the whole call, before Java 24.
   */
  private <T> T inTurn(Supplier<T> call) {
    turn.lock();
    try {
      return call.get();
    } finally {
      endedCalls.incrementAndGet();
      turn.unlock();
    }
  }

  private synchronized void keepToken(HeldToken sent, Answer answer) {
    // A gateway of release 0.4.0 answers these with an empty session.
    if (answer.status() != 414 && answer.status() != 431) {
      answer
          .headers()
          .firstValue(Transport.SESSION_HEADER)
          .ifPresent(newer -> token = token.renewed(sent.text(), newer));
    }
  }

  private static String joined(Collection<?> subjects) {
    return subjects.stream().map(Object::toString).collect(Collectors.joining(","));
  }
}
