package feedshift.harness;

import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Four authors whose right answers are plain to see. Each has a restaurant with the author's own
 * id, and posts with ids from 1, where a higher id comes first in a feed.
 *
 * @param posts of the prolific author, and again of the tied one
 * @param factor 1 for the usual size, 10 for the largest texts and batches that the API takes
 */
record Extremes(int posts, int factor) {
  /** Posts once a second. */
  static final long PROLIFIC = 1;

  /** Gives every post the same time. */
  static final long TIED = 2;

  /** Has a few short posts, older than the others'. */
  static final long QUIET = 3;

  /** Has a few long posts. */
  static final long WORDY = 4;

  static final long READER = 5;
  static final long FAN = 6;

  /** A user with many followers, and a restaurant with a review by each of them. */
  static final long POPULAR = 7;

  /** Has muted every admirer, and blocked all but the first, who is the last in each list. */
  static final long RECLUSE = 8;

  /** Has one post, with as many comments as the prolific author has posts. */
  static final long DISCUSSED = 9;

  static final long FIRST_ADMIRER = 100;
  static final int ADMIRERS_RATING = 4;
  static final int FEW_POSTS = 200;
  static final long EPOCH = 1_600_000_000_000L;

  /** A prime above any count of posts, so that its multiples visit every id once. */
  private static final long SCRAMBLER = 982_451_653;

  private static final int POSTS_PER_REQUEST = 5000;

  /** Each has up to three events, and a request holds 10,000. */
  private static final int USERS_PER_REQUEST = 3000;

  int postsOf(long author) {
    return author == PROLIFIC || author == TIED ? posts : FEW_POSTS;
  }

  int admirers() {
    return posts / 10;
  }

  /**
   * Request bodies with each admirer's follow, review, and like of the tied author's first post.
   */
  Stream<String> admiration() {
    String review =
        "\"restaurant\":%d,\"rating\":%d,\"text\":\"good\"".formatted(POPULAR, ADMIRERS_RATING);
    return LongStream.range(FIRST_ADMIRER, FIRST_ADMIRER + admirers())
        .mapToObj(user ->
            event(user, 1, EPOCH, "follow", "\"user\":" + POPULAR)
                + event(user, 2, EPOCH, "review", review)
                + event(user, 3, EPOCH, "like", "\"post\":{\"author\":" + TIED + ",\"id\":1}"))
        .gather(Gatherers.windowFixed(USERS_PER_REQUEST))
        .map(lines -> String.join("", lines));
  }

  /** Request bodies with the recluse's mutes and blocks. */
  Stream<String> restrictions() {
    return LongStream.range(FIRST_ADMIRER, FIRST_ADMIRER + admirers())
        .mapToObj(user ->
            event(RECLUSE, 2 * user, EPOCH, "mute", "\"user\":" + user)
                + event(
                    RECLUSE,
                    2 * user + 1,
                    EPOCH,
                    user == FIRST_ADMIRER ? "unblock" : "block",
                    "\"user\":" + user))
        .gather(Gatherers.windowFixed(USERS_PER_REQUEST))
        .map(lines -> String.join("", lines));
  }

  /** Request bodies with the discussed post and its comments, which the admirers write in turn. */
  Stream<String> discussion() {
    String onPost = "\"post\":{\"author\":" + DISCUSSED + ",\"id\":1},\"text\":\"comment ";
    return Stream.concat(
            Stream.of(event(DISCUSSED, 1, EPOCH, "checkin", "\"restaurant\":" + DISCUSSED)),
            LongStream.rangeClosed(1, posts)
                .mapToObj(n ->
                    event(
                        FIRST_ADMIRER + n % admirers(),
                        3 + n,
                        EPOCH + n,
                        "comment",
                        onPost + n + "\"")))
        .gather(Gatherers.windowFixed(POSTS_PER_REQUEST))
        .map(lines -> String.join("", lines));
  }

  /** Request bodies with every post, out of order. */
  Stream<String> history() {
    return Stream.of(QUIET, WORDY, PROLIFIC, TIED)
        .flatMap(author ->
            IntStream.range(0, Math.ceilDiv(postsOf(author), POSTS_PER_REQUEST))
                .mapToObj(request -> requestBody(author, request)));
  }

  private String requestBody(long author, long request) {
    int count = postsOf(author);
    return LongStream.range(
            request * POSTS_PER_REQUEST, Math.min(count, (request + 1) * POSTS_PER_REQUEST))
        .map(turn -> 1 + turn * SCRAMBLER % count)
        .mapToObj(id ->
            event(
                author,
                id,
                timeOf(author, id),
                "checkin",
                "\"restaurant\":" + author + ",\"text\":\"" + textOf(author, id) + "\""))
        .collect(Collectors.joining());
  }

  static String event(long actor, long id, long time, String type, String fields) {
    return "{\"actor\":"
        + actor
        + ",\"id\":"
        + id
        + ",\"time\":"
        + time
        + ",\"type\":\""
        + type
        + (fields.isEmpty() ? "\"" : "\",")
        + fields
        + "}\n";
  }

  /** Checks that the page holds the author's next posts, from {@code firstId} down. */
  void checkPage(JsonNode page, long author, long firstId, int limit) {
    JsonNode entries = page.path("entries");
    expect(entries.size(), Math.min(limit, firstId), "entries in a page of author " + author);
    for (int i = 0; i < entries.size(); i++) {
      checkEntry(entries.get(i), author, firstId - i);
    }
  }

  void checkEntry(JsonNode entry, long author, long id) {
    expect(entry.path("author").asLong(-1), author, "the author");
    expect(entry.path("id").asLong(-1), id, "the id of a post of author " + author);
    expect(entry.path("time").asLong(-1), timeOf(author, id), "the time of post " + id);
    expect(
        entry.at("/counters/author/checkins").asLong(-1),
        postsOf(author),
        "the author's check-ins");
    expect(
        entry.at("/counters/restaurant/checkins").asLong(-1),
        postsOf(author),
        "the restaurant's check-ins");
    if (!entry.path("text").asString("").equals(textOf(author, id))) {
      throw new WrongAnswer("text", "post " + id + " of author " + author);
    }
  }

  static void expect(long actual, long expected, String what) {
    if (actual != expected) {
      throw new WrongAnswer("model", what + ": " + actual + ", not " + expected);
    }
  }

  private static long timeOf(long author, long id) {
    return author == TIED ? EPOCH : EPOCH + 1000 * (author == QUIET ? id - FEW_POSTS - 1 : id);
  }

  private String textOf(long author, long id) {
    String text = "visit " + id + " ";
    int bytes = (32 << 10) * factor / 10;
    return author == WORDY ? text.repeat(bytes / text.length() + 1).substring(0, bytes) : text;
  }
}
