package feedshift.harness.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;

/** The reads that need an optional view: which there are, and when one may be refused with 501. */
final class ViewReads {
  static final String INCLUDE_LIKES = "include=likes";

  private static final String ALL_TOTALS =
      FinalReads.ALL_USERS_AND_RESTAURANTS.replace("counters", "totals");
  private static final Pattern TAKES_LIKES =
      Pattern.compile(".*/(feed|posts(/\\d+)?|comments|v1/counters)(\\?.*)?");
  private static final Pattern NEEDS_LIKES = Pattern.compile(".*(/likers|" + INCLUDE_LIKES + ").*");
  private static final Pattern NEEDS_GRAPH = Pattern.compile(".*/(followers|following|totals).*");

  /** A side that is filled from its own logs starts without views. */
  private record Served(int dc, String view, long loneRefills) {}

  private final List<Fault> faults;
  private final Scoreboard score;

  /** When each data center first answered from each view. */
  private final Map<Served, Long> servedSince = new HashMap<>();

  ViewReads(List<Fault> faults, Scoreboard score) {
    this.faults = faults;
    this.score = score;
  }

  /** A list or totals that are likely to show an event. */
  static String readOf(Event event, SplittableRandom random) {
    String limit = random.nextInt(4) == 0 ? "" : "?limit=" + (1 + random.nextInt(4));
    if (event.type().isPost() || event.type().changesPost()) {
      return ALL_TOTALS;
    } else if (!event.type().namesUser()) {
      return event.post().path() + "/likers" + limit;
    }
    return switch (random.nextInt(3)) {
      case 0 -> "/v1/users/" + event.actor() + "/following" + limit;
      case 1 -> "/v1/users/" + event.target() + "/followers" + limit;
      default -> "/v1/totals?users=" + event.actor() + "," + event.target();
    };
  }

  /** The same read with likes, if it can have them. */
  static String withLikes(String path) {
    return TAKES_LIKES.matcher(path).matches() ? Traffic.with(path, INCLUDE_LIKES) : path;
  }

  /** Reads that show all that the views hold. */
  static List<String> ofEverything(List<Identity> posts) {
    List<String> paths = new ArrayList<>(List.of(ALL_TOTALS));
    for (long user : World.USERS) {
      paths.add("/v1/users/" + user + "/followers?limit=5");
      paths.add("/v1/users/" + user + "/following");
    }
    for (Identity post : posts) {
      paths.add(post.path() + "/likers");
      paths.add(withLikes(post.path()));
    }
    return paths;
  }

  /**
   * Takes each answered read, in the order of their ends. Returns whether it was refused for lack
   * of a view, which a data center may do only until it has first answered from that view.
   */
  boolean isRefused(Exchange exchange) {
    String path = exchange.call().path();
    boolean needsLikes = NEEDS_LIKES.matcher(path).matches();
    if (!needsLikes && !NEEDS_GRAPH.matcher(path).matches()) {
      return false;
    }
    long loneRefills =
        faults.stream()
            .filter(fault -> fault.reach() == Fault.Reach.LONE_REFILL)
            .filter(refill -> refill.hits(exchange) && refill.end() < exchange.end())
            .count();
    Served view = new Served(exchange.dc(), needsLikes ? "likes" : "graph", loneRefills);
    if (exchange.reply().status() != 501) {
      servedSince.putIfAbsent(view, exchange.end());
      return false;
    }
    score.check(
        Promise.NEVER_BACKWARD,
        exchange,
        !exchange.call().isFinal()
            && exchange.start() <= servedSince.getOrDefault(view, Long.MAX_VALUE),
        () -> "the view " + view.view + " should serve by now");
    score.check(
        Promise.WELL_FORMED,
        exchange,
        exchange.reply().body().contains(view.view),
        () -> "it does not name the view");
    return true;
  }
}
