package feedshift.harness.history;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * An answered read of a page, a post, counters, a rating or a follow, taken apart. Throws if it is
 * malformed.
 */
final class Read {
  private static final int DEFAULT_LIMIT = 50;

  /** An answer that is neither entries nor counters. */
  sealed interface Fact {}

  record Rating(long reviews, long stars) implements Fact {}

  record Follows(long other, boolean follows) implements Fact {}

  /**
   * A page of likers, or of followers, or of followed, muted or blocked users. An item's id is its
   * user.
   */
  record Listing(String name, long post, List<Place> items) implements Fact {}

  /** A page of the comments on a post. */
  record Comments(Identity post, List<JsonNode> items) implements Fact {}

  record Totals(Map<CounterKey, Long> values) implements Fact {}

  private static final List<String> LISTS =
      List.of("likers", "followers", "following", "mutes", "blocks");

  /** The viewer of these is the user in the path. */
  private static final List<String> OWN_LISTS = List.of("following", "mutes", "blocks");

  private static final Map<String, List<String>> TOTALS =
      new TreeMap<>(
          Map.of(
              "users", List.of("reviews", "photos", "checkins", "followers", "following"),
              "restaurants", List.of("reviews", "photos", "checkins", "stars")));

  final Exchange exchange;

  /** The path without its query. */
  final String resource;

  /** The user or restaurant in the path, or -1. */
  final long owner;

  /** The reader, or -1. */
  final long viewer;

  final int limit;
  final String cursor;
  final String newerThan;
  final boolean isPage;
  final boolean hasLikes;
  final boolean hasCommentCounts;
  final boolean isHome;
  final boolean isRestaurant;

  /** The post that was asked for, or whose comments were, if any. */
  final @Nullable Identity post;

  final List<JsonNode> entries = new ArrayList<>();

  /** The cursor for the next page, or empty. */
  final String next;

  /** The token for the first entry's place, or empty. */
  final String top;

  final @Nullable Fact fact;

  /** Each counter in the answer with its values, which are several if entries disagree. */
  final Map<CounterKey, Set<Long>> counters = new LinkedHashMap<>();

  /** The likers of each post in a batch of counters, if it includes them. */
  final Map<Identity, Long> likers = new LinkedHashMap<>();

  Read(Exchange exchange) {
    this(exchange, false);
  }

  /** Only the question of a read that was refused. */
  static Read refused(Exchange exchange) {
    return new Read(exchange, true);
  }

  private Read(Exchange exchange, boolean isRefused) {
    this.exchange = exchange;
    URI uri = URI.create(exchange.call().path());
    resource = uri.getPath();
    Map<String, String> query = query(uri);
    List<String> parts = List.of(resource.substring("/v1/".length()).split("/", -1));
    owner = parts.size() > 1 ? Long.parseLong(parts.get(1)) : -1;
    boolean isCounters = parts.getLast().equals("counters");
    boolean isRating = parts.getLast().equals("rating");
    boolean isFollows = parts.contains("follows");
    boolean isList = LISTS.contains(parts.getLast());
    isPage = parts.size() == 3 && !isCounters && !isRating && !isList;
    boolean isComments = parts.getLast().equals("comments");
    hasLikes = query.getOrDefault("include", "").contains("likes");
    hasCommentCounts = query.getOrDefault("include", "").contains("comments");
    isRestaurant = parts.getFirst().equals("restaurants");
    isHome = isPage && !isRestaurant && parts.getLast().equals("feed");
    viewer =
        isHome || isFollows || OWN_LISTS.contains(parts.getLast())
            ? owner
            : Long.parseLong(query.getOrDefault("viewer", "-1"));
    limit = query.containsKey("limit") ? Integer.parseInt(query.get("limit")) : DEFAULT_LIMIT;
    cursor = query.getOrDefault("cursor", "");
    newerThan = query.getOrDefault("newer_than", "");
    post =
        isComments || (parts.size() == 4 && !isFollows)
            ? new Identity(owner, Long.parseLong(parts.get(3)))
            : null;

    int status = exchange.reply().status();
    if (isRefused || (post != null && (status == 404 || status == 410 || status == 451))) {
      next = "";
      top = "";
      fact = null;
      return;
    }
    if (status != 200) {
      throw new IllegalArgumentException("the status is not one that this read may get");
    }
    JsonNode body = exchange.reply().json();
    next =
        (isPage || isList || isComments) && !body.required("next").isNull()
            ? body.required("next").stringValue()
            : "";
    top =
        isPage && !body.required("entries").isEmpty()
            ? body.required("top").stringValue()
            : body.path("top").asString("");
    if (isRating) {
      fact = new Rating(body.required("reviews").longValue(), body.required("stars").longValue());
      return;
    }
    if (isFollows) {
      fact = new Follows(Long.parseLong(parts.get(3)), body.required("follows").booleanValue());
      return;
    }
    if (isComments) {
      List<JsonNode> items = body.required("items").valueStream().toList();
      items.forEach(this::checkIncluded);
      fact = new Comments(Objects.requireNonNull(post), items);
      return;
    }
    if (isList) {
      fact = listing(parts, body);
      return;
    }
    if (parts.getLast().equals("totals")) {
      fact = totals(query, body);
      return;
    }
    fact = null;
    if (isPage) {
      body.required("entries").forEach(this::addEntry);
    } else if (post != null) {
      addEntry(body);
    } else if (parts.size() == 5) {
      addCounters("posts", owner + ":" + parts.get(3), CounterKey.namesOf("posts"), body);
    } else if (parts.size() == 3) {
      addCounters(parts.getFirst(), parts.get(1), CounterKey.namesOf(parts.getFirst()), body);
    } else {
      addBatch(query, body);
    }
  }

  List<JsonNode> entriesAndComments() {
    return fact instanceof Comments list ? list.items() : entries;
  }

  /** Whether a post is one that this page's feed could hold, follows aside. */
  boolean covers(Event post) {
    return isHome || (isRestaurant ? post.target() : post.actor()) == owner;
  }

  private static Listing listing(List<String> parts, JsonNode body) {
    return new Listing(
        parts.getLast(),
        parts.size() > 3 ? Long.parseLong(parts.get(3)) : 0,
        body.required("items")
            .valueStream()
            .map(item ->
                SwitchClaims.placeOf(
                    Long.parseLong(item.required("user").stringValue()),
                    item.required("time").longValue()))
            .toList());
  }

  private static Totals totals(Map<String, String> query, JsonNode body) {
    Map<CounterKey, Long> values = new LinkedHashMap<>();
    TOTALS.forEach((kind, names) -> {
      for (String subject :
          query.containsKey(kind) ? query.get(kind).split(",", -1) : new String[0]) {
        JsonNode figures = body.required(kind).required(subject);
        names.forEach(name ->
            values.put(new CounterKey(kind, subject, name), figures.required(name).longValue()));
      }
    });
    return new Totals(values);
  }

  private void addBatch(Map<String, String> query, JsonNode body) {
    for (String kind : CounterKey.KINDS) {
      if (query.containsKey(kind)) {
        for (String subject : query.get(kind).split(",", -1)) {
          addCounters(
              kind, subject, CounterKey.namesOf(kind), body.required(kind).required(subject));
          if (hasLikes && kind.equals("posts")) {
            String[] ids = subject.split(":", -1);
            likers.put(
                new Identity(Long.parseLong(ids[0]), Long.parseLong(ids[1])),
                body.required(kind).required(subject).required("likers").longValue());
          }
        }
      }
    }
  }

  private void checkIncluded(JsonNode entry) {
    if (entry.has("likers") != hasLikes || entry.has("liked") != (hasLikes && viewer >= 0)) {
      throw new IllegalArgumentException("an entry's fields about likes are not those asked for");
    }
    if (entry.has("comments") != hasCommentCounts) {
      throw new IllegalArgumentException(
          "an entry's number of comments is missing, or not asked for");
    }
  }

  private void addEntry(JsonNode entry) {
    entries.add(entry);
    checkIncluded(entry);
    Identity identity = Place.of(entry).identity();
    JsonNode sets = entry.required("counters");
    List<String> postTypes = CounterKey.namesOf("restaurants");
    addCounters("posts", identity.toString(), CounterKey.namesOf("posts"), sets.required("post"));
    addCounters("users", Long.toString(identity.actor()), postTypes, sets.required("author"));
    if (!entry.required("type").asString().equals("comment")) {
      addCounters(
          "restaurants",
          entry.required("restaurant").stringValue(),
          postTypes,
          sets.required("restaurant"));
    }
  }

  private void addCounters(String kind, String subject, List<String> names, JsonNode values) {
    for (String name : names) {
      counters
          .computeIfAbsent(new CounterKey(kind, subject, name), _ -> new TreeSet<>())
          .add(values.required(name).longValue());
    }
  }

  private static Map<String, String> query(URI uri) {
    Map<String, String> query = new HashMap<>();
    if (uri.getRawQuery() != null) {
      for (String pair : uri.getRawQuery().split("&", -1)) {
        int equals = pair.indexOf('=');
        query.put(
            pair.substring(0, equals),
            URLDecoder.decode(pair.substring(equals + 1), StandardCharsets.UTF_8));
      }
    }
    return query;
  }
}
