package feedshift.harness;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/**
 * A comment of the social shape, whose writer then reads the post's list. Comments raise no counter
 * and enter no feed, so the {@link Workload} need not know of them.
 */
record LiveComment(Workload workload, int post, Page.Place place) {
  /** It goes to a popular post from before this round, of those that are never deleted. */
  static LiveComment draw(Lane lane, int user, SplittableRandom random) {
    Workload workload = lane.workload();
    int post;
    do {
      post = workload.popularPost(random.nextLong(), lane.first());
    } while (!Workload.isPermanent(post));
    long time = System.currentTimeMillis();
    // A round that is played again must not reuse an id with another time.
    long id = new Dice(time).roll(random.nextLong()) >>> 1;
    return new LiveComment(workload, post, new Page.Place(time, id, workload.userId(user)));
  }

  byte[] event() {
    Page.Place named = workload.placeOf(post);
    String fields =
        "\"post\":{\"author\":"
            + named.author()
            + ",\"id\":"
            + named.id()
            + "},\"text\":\""
            + textOf(place.id())
            + "\"";
    return Extremes.event(place.author(), place.id(), place.time(), "comment", fields)
        .getBytes(StandardCharsets.UTF_8);
  }

  String listPath() {
    return new Subject(Subject.Of.POSTS, post).path(workload)
        + "/comments?viewer="
        + place.author();
  }

  /** The first page must have this comment, unless newer ones fill it. */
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
      isShown |= next.equals(place);
      last = next;
    }
    if (!isShown && (items.size() < Page.DEFAULT_LIMIT || !last.isAbove(place))) {
      throw new WrongAnswer("own comment", "the list lacks " + place);
    }
  }

  private static String textOf(long id) {
    return Words.text(id, 20 + (int) (id % 120));
  }
}
