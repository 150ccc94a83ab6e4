package feedshift.harness.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Every event that was sent, indexed by what it affects. */
final class Ledger {
  static final long FRESH = 3 * Exchange.SECOND;

  private record Pair(long follower, long followed) {}

  private final Map<Event, Fate> fates = new LinkedHashMap<>();
  private final Map<Identity, List<Fate>> versions = new HashMap<>();
  private final Map<Identity, List<Fate>> edits = new HashMap<>();
  private final Map<Identity, List<Fate>> deletes = new HashMap<>();
  private final Map<Identity, List<Fate>> comments = new HashMap<>();
  private final Map<Identity, List<Fate>> takedowns = new HashMap<>();
  private final Map<Long, List<Fate>> closes = new HashMap<>();
  private final Map<Pair, List<Fate>> follows = new HashMap<>();
  private final Map<Identity, Map<Long, List<Fate>>> likes = new HashMap<>();
  private final Map<Long, Map<Long, List<Fate>>> followers = new HashMap<>();
  private final Map<Long, Map<Long, List<Fate>>> following = new HashMap<>();
  private final Map<Long, Map<Long, List<Fate>>> mutes = new HashMap<>();
  private final Map<Long, Map<Long, List<Fate>>> blocks = new HashMap<>();
  private final Map<CounterKey, List<Fate>> counted = new HashMap<>();
  private final Map<Identity, Fate> winners = new HashMap<>();
  private final List<Fate> posts = new ArrayList<>();

  /** The event's fate. Events have to be met in the order in which they were first sent. */
  Fate fate(Event event) {
    Fate fate = fates.get(event);
    if (fate == null) {
      fate = new Fate(event);
      fates.put(event, fate);
      add(versions, event.identity(), fate);
    }
    return fate;
  }

  /** Builds the indexes and sets the deadlines, once every write is entered. */
  void close(CatchUps catchUps) {
    for (Fate fate : possible()) {
      Event event = fate.event;
      event.counters().forEach(key -> add(counted, key, fate));
      switch (event.type()) {
        case REVIEW, PHOTO, CHECKIN -> posts.add(fate);
        case COMMENT -> add(comments, event.post(), fate);
        case HIDE, UNHIDE -> add(takedowns, event.post(), fate);
        case CLOSE -> add(closes, event.actor(), fate);
        case EDIT -> add(edits, event.post(), fate);
        case DELETE -> add(deletes, event.post(), fate);
        case FOLLOW, UNFOLLOW -> add(follows, new Pair(event.actor(), event.target()), fate);
        case MUTE, UNMUTE ->
            add(mutes.computeIfAbsent(event.actor(), _ -> new TreeMap<>()), event.target(), fate);
        case BLOCK, UNBLOCK ->
            add(blocks.computeIfAbsent(event.actor(), _ -> new TreeMap<>()), event.target(), fate);
        case LIKE, UNLIKE ->
            add(likes.computeIfAbsent(event.post(), _ -> new TreeMap<>()), event.actor(), fate);
      }
      for (int home = 0; home < 2; home++) {
        long saved = fate.acknowledged[home];
        if (saved != Fate.NEVER) {
          fate.due[home] = Math.min(fate.due[home], saved + FRESH);
          fate.due[1 - home] = Math.min(fate.due[1 - home], catchUps.due(saved, 1 - home));
        }
      }
    }
    Comparator<Fate> newestFirst =
        Comparator.comparing(fate -> fate.event.place(), Comparator.reverseOrder());
    posts.sort(newestFirst);
    edits.values().forEach(list -> list.sort(newestFirst));
    takedowns.values().forEach(list -> list.sort(newestFirst));
    follows.values().forEach(list -> list.sort(newestFirst));
    Stream.of(likes.values(), mutes.values(), blocks.values())
        .flatMap(Collection::stream)
        .forEach(byUser -> byUser.values().forEach(list -> list.sort(newestFirst)));
    // A close of either user beats all of a pair's follows, and turns none on.
    follows.replaceAll((pair, events) ->
        Claims.join(Claims.join(closes(pair.follower), closes(pair.followed)), events));
    follows.forEach((pair, events) -> {
      followers.computeIfAbsent(pair.followed, _ -> new TreeMap<>()).put(pair.follower, events);
      following.computeIfAbsent(pair.follower, _ -> new TreeMap<>()).put(pair.followed, events);
    });
  }

  private static <K> void add(Map<K, List<Fate>> index, K key, Fate fate) {
    index.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(fate);
  }

  /** The events that may have been saved, in the order in which that became possible. */
  List<Fate> possible() {
    return fates.values().stream()
        .filter(fate -> fate.firstOffered() != Fate.NEVER)
        .sorted(Comparator.comparingLong(Fate::firstOffered))
        .toList();
  }

  /** Every content that was sent under an identity. */
  List<Fate> versions(Identity identity) {
    return versions.getOrDefault(identity, List.of());
  }

  /** Highest first. */
  List<Fate> edits(Identity post) {
    return edits.getOrDefault(post, List.of());
  }

  /** A post's deletes, and the closes of its author's account. */
  List<Fate> deletes(Identity post) {
    return Claims.join(deletes.getOrDefault(post, List.of()), closes(post.actor()));
  }

  List<Fate> closes(long user) {
    return closes.getOrDefault(user, List.of());
  }

  /** Every content that was sent as a comment on a post. */
  List<Fate> commentsOn(Identity post) {
    return comments.getOrDefault(post, List.of());
  }

  /** A post's hides and unhides, highest first. */
  List<Fate> takedowns(Identity post) {
    return takedowns.getOrDefault(post, List.of());
  }

  /** The hides of all posts. */
  Stream<Fate> hides() {
    return takedowns.values().stream()
        .flatMap(List::stream)
        .filter(fate -> fate.event.type().isOn());
  }

  /**
   * A pair's follows and unfollows, highest first. If it has any, its users' closes come before
   * them.
   */
  List<Fate> follows(long follower, long followed) {
    return follows.getOrDefault(new Pair(follower, followed), List.of());
  }

  SwitchClaims likers(Identity post) {
    return new SwitchClaims("likers of " + post, likes.getOrDefault(post, Map.of()));
  }

  SwitchClaims followers(long user) {
    return new SwitchClaims("followers of " + user, followers.getOrDefault(user, Map.of()));
  }

  SwitchClaims following(long user) {
    return new SwitchClaims("users followed by " + user, following.getOrDefault(user, Map.of()));
  }

  SwitchClaims mutes(long user) {
    return new SwitchClaims("users muted by " + user, mutes.getOrDefault(user, Map.of()));
  }

  SwitchClaims blocks(long user) {
    return new SwitchClaims("users blocked by " + user, blocks.getOrDefault(user, Map.of()));
  }

  /** Blocks in either direction apply to any read with a viewer, and mutes to a home feed. */
  Screen screen(Read read, long other) {
    if (read.viewer < 0 || (mutes.isEmpty() && blocks.isEmpty())) {
      return Screen.NONE;
    }
    return new Screen(
        List.of(
            eventsOf(blocks, read.viewer, other),
            eventsOf(blocks, other, read.viewer),
            read.isHome ? eventsOf(mutes, read.viewer, other) : List.of()));
  }

  private static List<Fate> eventsOf(
      Map<Long, Map<Long, List<Fate>>> index, long actor, long user) {
    return index.getOrDefault(actor, Map.of()).getOrDefault(user, List.of());
  }

  /** In the order of {@link #possible}. */
  List<Fate> countedIn(CounterKey key) {
    return counted.getOrDefault(key, List.of());
  }

  /** The posts below a place, in feed order. */
  List<Fate> postsBelow(Place place) {
    int low = 0;
    int high = posts.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (place.isAbove(posts.get(middle).event.place())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return posts.subList(low, posts.size());
  }

  /** The version of a post that is shown in the end. Which one wins is the system's choice. */
  @Nullable Fate winner(Identity post) {
    return winners.get(post);
  }

  void noteFinalEntry(JsonNode entry) {
    Identity post = Place.of(entry).identity();
    List<Fate> matching =
        versions(post).stream().filter(fate -> fate.event.matches(entry)).toList();
    if (matching.size() == 1) {
      winners.putIfAbsent(post, matching.getFirst());
    }
  }
}
