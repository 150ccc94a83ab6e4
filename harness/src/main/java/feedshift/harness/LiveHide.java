package feedshift.harness;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/**
 * A mute or a block of the social shape, whose actor then reads their list. It names a user from
 * outside the {@link Workload}, so the right feeds stay as that has them.
 */
record LiveHide(String type, long actor, long user, long time) {
  static LiveHide draw(Workload workload, int actor, SplittableRandom random) {
    long time = System.currentTimeMillis();
    // The user's id is the event's too, which a round that is played again must not reuse.
    long user = new Dice(time).roll(random.nextLong()) >>> 1;
    return new LiveHide(
        random.nextBoolean() ? "mute" : "block", workload.userId(actor), user, time);
  }

  byte[] event() {
    return Extremes.event(actor, user, time, type, "\"user\":" + user)
        .getBytes(StandardCharsets.UTF_8);
  }

  String listPath() {
    return "/v1/users/" + actor + "/" + type + "s";
  }

  /** The first page must have the user, unless newer ones fill it. */
  void checkList(JsonNode page) {
    ViewCheck.checkOrder(page);
    List<JsonNode> items = page.required("items").valueStream().toList();
    boolean isFilled =
        items.size() == Page.DEFAULT_LIMIT && items.getLast().required("time").asLong() >= time;
    if (!isFilled && items.stream().noneMatch(item -> item.required("user").asLong() == user)) {
      throw new WrongAnswer("own write", "the list lacks user " + user);
    }
  }
}
