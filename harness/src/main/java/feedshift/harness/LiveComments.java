package feedshift.harness;

import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * One write of the social shape's newer events: some comments on popular posts, a hide of one of
 * them, and a mute of a user who never posts. They raise no counter and change no feed, so the
 * {@link Workload} need not know of them. The first comment's writer then reads that post's list.
 *
 * @param listed the comment that the list must have
 */
record LiveComments(byte[] lines, String listPath, Page.Place listed) {
  static final int EVENTS = 10;
  static final double SHARE_OF_ALL_EVENTS = 0.01;
  static final Set<String> TYPES = Set.of("comment", "hide", "mute");

  /** No list may show a comment with this text, since it comes after its own hide. */
  private static final String HIDDEN_TEXT = "spam";

  static LiveComments draw(Lane lane, IntSupplier readers, SplittableRandom random) {
    Workload workload = lane.workload();
    long time = System.currentTimeMillis();
    // A round that is played again must not reuse an id with another time.
    LongSupplier ids = () -> new Dice(time).roll(random.nextLong()) >>> 1;
    Supplier<Page.Place> places =
        () -> new Page.Place(time, ids.getAsLong(), workload.userId(readers.getAsInt()));

    Page.Place post = popularPost(lane, random);
    Page.Place first = places.get();
    Page.Place hidden = places.get();
    StringBuilder lines = new StringBuilder(comment(first, post, textOf(first.id())));
    lines.append(Extremes.event(hidden.author(), ids.getAsLong(), time, "hide", naming(hidden)));
    lines.append(comment(hidden, post, HIDDEN_TEXT));
    lines.append(
        Extremes.event(
            places.get().author(), ids.getAsLong(), time, "mute", "\"user\":" + ids.getAsLong()));
    for (long events = lines.toString().lines().count(); events < EVENTS; events++) {
      Page.Place next = places.get();
      lines.append(comment(next, popularPost(lane, random), textOf(next.id())));
    }
    return new LiveComments(
        lines.toString().getBytes(StandardCharsets.UTF_8),
        "/v1/users/" + post.author() + "/posts/" + post.id() + "/comments?viewer=" + first.author(),
        first);
  }

  /** It is from before this round, and is never deleted. */
  private static Page.Place popularPost(Lane lane, SplittableRandom random) {
    int post;
    do {
      post = lane.workload().popularPost(random.nextLong(), lane.first());
    } while (!Workload.isPermanent(post));
    return lane.workload().placeOf(post);
  }

  private static String comment(Page.Place own, Page.Place post, String text) {
    return Extremes.event(
        own.author(), own.id(), own.time(), "comment", naming(post) + ",\"text\":\"" + text + "\"");
  }

  private static String naming(Page.Place post) {
    return "\"post\":{\"author\":" + post.author() + ",\"id\":" + post.id() + "}";
  }

  private static String textOf(long id) {
    return Words.text(id, 20 + (int) (id % 120));
  }

  /** The first page must have the writer's comment, unless newer ones fill it. */
  void checkList(JsonNode page) {
    JsonNode items = page.required("items");
    Page.Place last = Page.Place.TOP;
    boolean isShown = false;
    for (JsonNode item : items) {
      Page.Place next =
          new Page.Place(
              item.required("time").asLong(),
              item.required("id").asLong(),
              item.required("author").asLong());
      if (!last.isAbove(next)) {
        throw new WrongAnswer("order", "comment " + next + " follows " + last);
      }
      if (!item.required("text").asString().equals(textOf(next.id()))) {
        throw new WrongAnswer("text", "comment " + next + " has " + item.path("text"));
      }
      isShown |= next.equals(listed);
      last = next;
    }
    if (!isShown && (items.size() < Page.DEFAULT_LIMIT || !last.isAbove(listed))) {
      throw new WrongAnswer("own comment", "the list lacks " + listed);
    }
  }
}
