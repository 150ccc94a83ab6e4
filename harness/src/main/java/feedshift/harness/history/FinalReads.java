package feedshift.harness.history;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;

/**
 * Reads every feed to its end, every post, every counter and rating, some follows and an export, in
 * both data centers.
 */
public final class FinalReads {
  static final String ALL_USERS_AND_RESTAURANTS =
      "/v1/counters?users=" + join(World.USERS) + "&restaurants=" + join(World.RESTAURANTS);

  private static final int MOST_SUBJECTS = 500;

  private final ArrayDeque<Call> waiting = new ArrayDeque<>();
  private int out;

  FinalReads(World world, boolean readsViews) {
    List<Identity> posts = world.posts();
    add(ALL_USERS_AND_RESTAURANTS);
    for (long user : World.USERS) {
      add("/v1/users/" + user + "/feed?limit=200");
      add("/v1/users/" + user + "/posts?limit=200");
      add(
          "/v1/users/"
              + user
              + "/follows/"
              + World.USERS.get((World.USERS.indexOf(user) + 1) % World.USERS.size()));
    }
    World.RESTAURANTS.forEach(
        restaurant -> add("/v1/restaurants/" + restaurant + "/feed?limit=200"));
    World.RESTAURANTS.forEach(restaurant -> add("/v1/restaurants/" + restaurant + "/rating"));
    for (int from = 0; from < posts.size(); from += MOST_SUBJECTS) {
      add(
          "/v1/counters?posts="
              + join(posts.subList(from, Math.min(posts.size(), from + MOST_SUBJECTS))));
    }
    posts.forEach(post -> add(post.path()));
    if (readsViews) {
      ViewReads.ofEverything(posts).forEach(this::add);
    }
    for (int i = 0; world.hasLaterTypes() && i < World.USERS.size(); i++) {
      long user = World.USERS.get(i);
      add("/v1/users/" + user + "/mutes?limit=2");
      add("/v1/users/" + user + "/blocks");
      long restaurant = World.RESTAURANTS.get(i % World.RESTAURANTS.size());
      add("/v1/restaurants/" + restaurant + "/feed?limit=20&viewer=" + user);
    }
    CommentReads.ofEverything(world.commented()).forEach(this::add);
    add(Call.EXPORT_PATH);
  }

  /** A hot set can hide a wrong store, so this has every post read from the stores too. */
  public void addReadsPastHotSets() {
    World.USERS.forEach(user -> add("/v1/users/" + user + "/posts?" + Call.PAST_HOT_SETS));
  }

  /** Empty while the rest depends on calls that are out. */
  public Optional<Call> next() {
    if (waiting.isEmpty()) {
      return Optional.empty();
    }
    out++;
    return Optional.of(waiting.removeFirst());
  }

  /** A read that got no answer is made again, so the driver needs a deadline. */
  public void answered(Exchange exchange) {
    out--;
    if (exchange.reply().isUnknown()) {
      waiting.add(exchange.call());
    } else {
      nextPage(exchange).ifPresent(path -> waiting.add(Call.get(exchange.dc(), path).asFinal()));
    }
  }

  public boolean isDone() {
    return out == 0 && waiting.isEmpty();
  }

  /** The path of the page after this one, if it is a page with more to come. */
  static Optional<String> nextPage(Exchange exchange) {
    String path = exchange.call().path().replaceFirst("[?&]cursor=.*", "");
    return token(exchange, "next").map(cursor -> Traffic.with(path, "cursor=" + cursor));
  }

  /** A field of a page, ready for a URL. */
  static Optional<String> token(Exchange exchange, String field) {
    if (exchange.reply().status() != 200 || exchange.call().isExport()) {
      return Optional.empty();
    }
    try {
      return exchange
          .reply()
          .json()
          .path(field)
          .stringValueOpt()
          .map(token -> URLEncoder.encode(token, StandardCharsets.UTF_8));
    } catch (JacksonException _) {
      return Optional.empty(); // the checker reports it
    }
  }

  static String join(List<?> subjects) {
    return subjects.stream().map(Object::toString).collect(Collectors.joining(","));
  }

  private void add(String path) {
    waiting.add(Call.get(0, path).asFinal());
    waiting.add(Call.get(1, path).asFinal());
  }
}
