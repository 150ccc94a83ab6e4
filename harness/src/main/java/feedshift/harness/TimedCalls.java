package feedshift.harness;

import static feedshift.harness.Extremes.EPOCH;
import static feedshift.harness.Extremes.FAN;
import static feedshift.harness.Extremes.FEW_POSTS;
import static feedshift.harness.Extremes.FIRST_ADMIRER;
import static feedshift.harness.Extremes.PROLIFIC;
import static feedshift.harness.Extremes.QUIET;
import static feedshift.harness.Extremes.READER;
import static feedshift.harness.Extremes.RECLUSE;
import static feedshift.harness.Extremes.TIED;
import static feedshift.harness.Extremes.WORDY;
import static feedshift.harness.Extremes.expect;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Times an app's calls on the {@link Extremes}, one at a time, in one data center. */
final class TimedCalls {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int PAGE = 50;
  private static final int LARGEST_PAGE = 200;
  private static final String HOME = "/v1/users/" + READER + "/feed";

  private final Client client;
  private final URI gateway;
  private final String token;
  private final Extremes data;
  private final Timings timings;
  private long savedEvents;
  private long likes;
  private long followEvents;
  private long takedowns;

  /** The place before the prolific author's oldest {@link #PAGE} posts or more. */
  private String deepCursor = "";

  private long deepId;

  TimedCalls(Rig rig, Extremes data, Timings timings) {
    client = rig.newClient(0);
    gateway = rig.cluster().gateways(0).getFirst();
    token = rig.cluster().adminToken();
    this.data = data;
    this.timings = timings;
  }

  long savedEvents() {
    return savedEvents;
  }

  void load() {
    data.admiration().forEachOrdered(this::save);
    data.history().forEachOrdered(this::save);
    change("follow", QUIET);
  }

  void loadRestrictions() {
    data.restrictions().forEachOrdered(this::save);
  }

  void loadComments() {
    data.discussion().forEachOrdered(this::save);
  }

  /** Reads the whole of the large feed, since only that gives a cursor to its end. */
  void walkLargeFeed() {
    changeAndRead("follow", PROLIFIC);
    timings.once(
        "read the large feed to its end, 200 a page",
        () -> {
          String query = "";
          for (long id = data.posts(); id >= LARGEST_PAGE; id -= LARGEST_PAGE) {
            deepCursor = query;
            deepId = id;
            JsonNode page = get(HOME + "?limit=" + LARGEST_PAGE + query).json();
            data.checkPage(page, PROLIFIC, id, LARGEST_PAGE);
            query = "&cursor=" + page.path("next").asString();
          }
        });
    changeAndRead("unfollow", PROLIFIC);
  }

  void timeReads(String store) {
    timePage(store + "page of a small feed", HOME + "?", QUIET, FEW_POSTS, PAGE);

    timings.once(
        store + "follow the large author, until read", () -> changeAndRead("follow", PROLIFIC));
    timePage(store + "page of the large feed", HOME + "?", PROLIFIC, data.posts(), PAGE);
    timePage(
        store + "200 entries of the large feed", HOME + "?", PROLIFIC, data.posts(), LARGEST_PAGE);
    timePage(
        store + "last page of the large feed", HOME + "?" + deepCursor, PROLIFIC, deepId, PAGE);
    timings.once(
        store + "unfollow the large author, until read", () -> changeAndRead("unfollow", PROLIFIC));
    timePage(store + "page after the unfollow", HOME + "?", QUIET, FEW_POSTS, PAGE);

    timings.once(store + "follow the tied author, until read", () -> changeAndRead("follow", TIED));
    String second = HOME + "?cursor=" + get(HOME).json().path("next").asString();
    timePage(store + "second page of tied posts", second, TIED, data.posts() - PAGE, PAGE);
    timings.once(
        store + "unfollow the tied author, until read", () -> changeAndRead("unfollow", TIED));

    timePage(
        store + "the large author's posts",
        "/v1/users/" + PROLIFIC + "/posts?",
        PROLIFIC,
        data.posts(),
        PAGE);
    timePage(
        store + "the large restaurant's feed",
        "/v1/restaurants/" + PROLIFIC + "/feed?",
        PROLIFIC,
        data.posts(),
        PAGE);
    String wordy = "/v1/users/" + WORDY + "/posts";
    timePage(store + "page of long texts", wordy + "?", WORDY, FEW_POSTS, PAGE);
    timePage(store + "200 long texts", wordy + "?", WORDY, FEW_POSTS, LARGEST_PAGE);
    timeGet(store + "one long post", wordy + "/7", entry -> data.checkEntry(entry, WORDY, 7));
    timeCounters(store);
    timeRefreshRatingAndFollow(store);
    timeRestrictions(store);
    timeComments(store);
    timeTakedowns(store);
  }

  private void timeComments(String store) {
    String post = "/v1/users/" + Extremes.DISCUSSED + "/posts/1";
    for (int limit : List.of(PAGE, LARGEST_PAGE)) {
      timeGet(
          store + limit + " comments of the discussed post",
          post + "/comments?limit=" + limit,
          page -> checkComments(page, limit, data.posts()));
    }
    timeGet(
        store + "comments for a viewer, with their replies' numbers",
        post + "/comments?include=comments&viewer=" + FAN,
        page -> checkComments(page, PAGE, data.posts()));
    timeGet(
        store + "the discussed post with its number of comments",
        post + "?include=comments",
        entry -> expect(entry.path("comments").asLong(-1), data.posts(), "comments"));
    timePage(
        store + "page with its numbers of comments",
        HOME + "?include=comments",
        QUIET,
        FEW_POSTS,
        PAGE);
  }

  private static void checkComments(JsonNode page, int limit, long newest) {
    expect(page.path("items").size(), limit, "comments");
    for (int i = 0; i < limit; i++) {
      String text = page.path("items").get(i).path("text").asString("");
      if (!text.equals("comment " + (newest - i))) {
        throw new WrongAnswer("text", "item " + i + " of the comments has " + text);
      }
    }
  }

  /** The author's own next page has to show the change. */
  private void timeTakedowns(String store) {
    String newest = "\"post\":{\"author\":" + PROLIFIC + ",\"id\":" + data.posts() + "}";
    String posts = "/v1/users/" + PROLIFIC + "/posts?viewer=" + PROLIFIC;
    for (String type : List.of("hide", "unhide")) {
      long first = type.equals("hide") ? data.posts() - 1 : data.posts();
      timings.once(
          store + type + " a post of the large author, until read",
          () -> {
            save(Extremes.event(PROLIFIC, data.posts() + ++takedowns, EPOCH, type, newest));
            data.checkPage(get(posts).json(), PROLIFIC, first, PAGE);
          });
    }
  }

  private void timeRestrictions(String store) {
    changeAndRead("follow", PROLIFIC);
    for (String type : List.of("mute", "unmute", "block", "unblock")) {
      timings.once(
          store + type + " the large author, until read", () -> changeAndRead(type, PROLIFIC));
    }
    changeAndRead("unfollow", PROLIFIC);
    String large = "/v1/restaurants/" + PROLIFIC + "/feed?viewer=";
    timePage(store + "page for a viewer with no blocks", large + FAN, PROLIFIC, data.posts(), PAGE);
    timePage(store + "page for the recluse", large + RECLUSE, PROLIFIC, data.posts(), PAGE);
    timeGet(
        store + "one post for the recluse",
        "/v1/users/" + PROLIFIC + "/posts/7?viewer=" + RECLUSE,
        entry -> data.checkEntry(entry, PROLIFIC, 7));
    timeGet(
        store + "the recluse's blocks",
        "/v1/users/" + RECLUSE + "/blocks",
        page -> {
          expect(page.path("items").size(), PAGE, "blocks");
          expect(
              page.at("/items/0/user").asLong(-1),
              FIRST_ADMIRER + data.admirers() - 1,
              "the first item");
        });
    timeGet(
        store + "the recluse's mutes, past all blocked users",
        "/v1/users/" + RECLUSE + "/mutes",
        page -> expect(page.at("/items/0/user").asLong(-1), FIRST_ADMIRER, "the only item"));
    timeGet(
        store + "the recluse's page, past all blocked users",
        "/v1/restaurants/" + Extremes.POPULAR + "/feed?viewer=" + RECLUSE,
        page -> expect(page.at("/entries/0/author").asLong(-1), FIRST_ADMIRER, "the only author"));
  }

  private void timeRefreshRatingAndFollow(String store) {
    String posts = "/v1/users/" + PROLIFIC + "/posts?";
    String tenth = get(posts + "limit=10").json().path("next").asString();
    String top = get(posts + "cursor=" + tenth).json().path("top").asString();
    timeGet(
        store + "refresh with 10 new posts",
        posts + "newer_than=" + top,
        page -> data.checkPage(page, PROLIFIC, data.posts(), 10));
    timeGet(
        store + "the popular restaurant's rating",
        "/v1/restaurants/" + Extremes.POPULAR + "/rating",
        rating -> {
          expect(rating.path("reviews").asLong(-1), data.admirers(), "reviews");
          expect(
              rating.path("stars").asLong(-1),
              (long) Extremes.ADMIRERS_RATING * data.admirers(),
              "stars");
        });
    long lastAdmirer = FIRST_ADMIRER + data.admirers() - 1;
    timeGet(
        store + "whether one follows the popular user",
        "/v1/users/" + lastAdmirer + "/follows/" + Extremes.POPULAR,
        answer -> expect(answer.path("follows").asBoolean(false) ? 1 : 0, 1, "follows"));
  }

  /** All admirers came in the same millisecond, so only their ids order them. */
  void timeViews(String store) {
    long last = FIRST_ADMIRER + data.admirers() - 1;
    Consumer<JsonNode> newestAdmirers =
        page -> {
          expect(page.path("items").size(), PAGE, "items");
          expect(page.at("/items/0/user").asLong(-1), last, "the first item");
        };
    String liked = "/v1/users/" + TIED + "/posts/1";
    timeGet(store + "the popular post's likers", liked + "/likers", newestAdmirers);
    timeGet(
        store + "the popular user's followers",
        "/v1/users/" + Extremes.POPULAR + "/followers",
        newestAdmirers);
    timeGet(
        store + "whom a user follows",
        "/v1/users/" + last + "/following",
        page -> expect(page.at("/items/0/user").asLong(-1), Extremes.POPULAR, "the user"));
    timeGet(
        store + "the popular post with its likes",
        liked + "?include=likes&viewer=" + last,
        entry -> expect(entry.path("likers").asLong(-1), data.admirers(), "likers"));
    timePage(store + "page with its likes", HOME + "?include=likes", QUIET, FEW_POSTS, PAGE);
    String users =
        IntStream.rangeClosed(1, 50 * data.factor())
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    timeGet(
        store + "a batch of totals",
        "/v1/totals?users=" + users,
        all ->
            expect(
                all.at("/users/" + Extremes.POPULAR + "/followers").asLong(-1),
                data.admirers(),
                "followers"));
  }

  void timeStream() {
    int events = 100 * data.factor();
    timeGet(
        "a page of the stream",
        "/v1/stream?after=start&limit=" + events,
        page -> expect(page.path("events").size(), events, "events"));
    timeGet(
        "the stream's present position",
        "/v1/stream?after=now",
        page -> expect(page.path("events").size(), 0, "events"));
    int subjects = 50 * data.factor();
    HttpRequest watch =
        HttpRequest.newBuilder(gateway.resolve("/v1/counters?posts=" + firstPosts(subjects)))
            .headers("Authorization", "Bearer " + token, "Accept", "text/event-stream")
            .build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      timings.median(
          "watch a batch of counters, until the first event",
          () -> firstEvent(http, watch),
          first -> expect(first.json().path("posts").size(), subjects, "subjects"));
    }
  }

  private static Answer firstEvent(HttpClient http, HttpRequest watch) {
    try (var lines = http.sendAsync(watch, HttpResponse.BodyHandlers.ofLines()).join().body()) {
      String line = lines.filter(each -> each.startsWith("data: ")).findFirst().orElseThrow();
      byte[] json = line.substring("data: ".length()).getBytes(StandardCharsets.UTF_8);
      return new Answer(200, EmptyHttpHeaders.INSTANCE, json, json.length);
    }
  }

  void timeWritesAndStatus() {
    timeLikes("write one event", 1);
    timeLikes("write a batch of events", 1000 * data.factor());
    for (String path : List.of("/healthz", "/readyz")) {
      timeGet(path, path, body -> expect(body.size(), 1, "fields of " + path));
    }
    timings.median("/metrics", () -> get("/metrics"), Answer::ok);
    timeGet(
        "the move's status",
        "/v1/admin/migration",
        status -> expect(status.at("/shards/0/shard").asLong(-1), 0, "the first shard"));
    timeGet(
        "the list of nodes",
        "/v1/admin/nodes",
        list ->
            expect(
                list.path("nodes")
                    .valueStream()
                    .filter(node -> !node.path("up").asBoolean(false))
                    .count(),
                0,
                "nodes that are down"));
  }

  /** What must be right after each operation. */
  void checkPages() {
    for (long author : List.of(PROLIFIC, TIED, WORDY)) {
      data.checkPage(
          get("/v1/users/" + author + "/posts").json(), author, data.postsOf(author), PAGE);
    }
    data.checkPage(get(HOME).json(), QUIET, FEW_POSTS, PAGE);
  }

  private void timeCounters(String store) {
    Consumer<JsonNode> checkins =
        counters -> expect(counters.path("checkins").asLong(-1), data.posts(), "check-ins");
    timeGet(store + "a user's counters", "/v1/users/" + PROLIFIC + "/counters", checkins);
    timeGet(
        store + "a restaurant's counters", "/v1/restaurants/" + PROLIFIC + "/counters", checkins);
    timeGet(
        store + "a post's counters",
        "/v1/users/" + PROLIFIC + "/posts/1/counters?viewer=" + FAN,
        counters -> expect(counters.path("likes").asLong(-1), likes, "likes"));
    int batch = 20 * data.factor();
    timeGet(
        store + "a batch of posts",
        "/v1/posts?ids=" + firstPosts(batch),
        all ->
            expect(
                all.path("posts").valueStream().filter(JsonNode::isObject).count(),
                batch,
                "posts"));
    int subjects = 50 * data.factor();
    timeGet(
        store + "a batch of counters",
        "/v1/counters?posts=" + firstPosts(subjects),
        all -> {
          expect(all.path("posts").size(), subjects, "subjects");
          expect(
              all.path("posts")
                  .valueStream()
                  .mapToLong(post -> post.path("likes").asLong(-1))
                  .sum(),
              likes,
              "likes");
        });
  }

  private static String firstPosts(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(id -> PROLIFIC + ":" + id)
        .collect(Collectors.joining(","));
  }

  private void timeLikes(String name, int events) {
    String post = "\"post\":{\"author\":" + PROLIFIC + ",\"id\":1}";
    timings.median(
        name,
        () -> {
          StringBuilder lines = new StringBuilder();
          for (int i = 0; i < events; i++) {
            lines.append(Extremes.event(FAN, ++likes, EPOCH, "like", post));
          }
          return save(lines.toString());
        },
        Answer::ok);
  }

  private void timePage(String name, String path, long author, long firstId, int limit) {
    timeGet(name, path + "&limit=" + limit, page -> data.checkPage(page, author, firstId, limit));
  }

  void timeGet(String name, String path, Consumer<JsonNode> check) {
    timings.median(name, () -> get(path), answer -> check.accept(answer.json()));
  }

  /** A reader sees their own follow, so the very next page has to show it. */
  private void changeAndRead(String type, long author) {
    change(type, author);
    long first = List.of("follow", "unmute", "unblock").contains(type) ? author : QUIET;
    data.checkPage(get(HOME).json(), first, data.postsOf(first), PAGE);
  }

  private void change(String type, long author) {
    followEvents++;
    save(Extremes.event(READER, followEvents, EPOCH + followEvents, type, "\"user\":" + author));
  }

  Answer save(String lines) {
    Answer answer =
        client.insist(Request.events(lines.getBytes(StandardCharsets.UTF_8), token, TIMEOUT));
    int events = (int) lines.lines().count();
    answer.checkSaved(events);
    savedEvents += events;
    return answer;
  }

  Answer get(String path) {
    return client.insist(Request.get(path, token, TIMEOUT)).ok();
  }
}
