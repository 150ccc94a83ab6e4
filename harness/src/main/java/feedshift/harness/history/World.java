package feedshift.harness.history;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes up events among so few users and restaurants that they keep colliding. */
final class World {
  static final List<Long> USERS = ids(24);
  static final List<Long> RESTAURANTS = ids(12);

  private static final int RECENT = 40;
  private static final long MOST_AHEAD_MILLIS = 3 * 3_600_000;

  /** Now and then comes a spell of texts near the size limit, which makes for large answers. */
  private static final int SPELL_PERIOD = 2000;

  private static final int SPELL_START = 30;
  private static final int SPELL_TEXTS = 40;
  private static final int LONG_TEXT_BYTES = 32_000;

  private static final List<String> WORDS =
      List.of("dosa", "crème brûlée", "\"ramen\"", "<b>taco</b>", "寿司", "🍜", "two\nlines");

  /** Each type as often as it should come up. */
  private static final List<Event.Type> MIX =
      List.of(
          Event.Type.REVIEW,
          Event.Type.REVIEW,
          Event.Type.PHOTO,
          Event.Type.CHECKIN,
          Event.Type.LIKE,
          Event.Type.LIKE,
          Event.Type.LIKE,
          Event.Type.UNLIKE,
          Event.Type.EDIT,
          Event.Type.EDIT,
          Event.Type.DELETE,
          Event.Type.FOLLOW,
          Event.Type.UNFOLLOW);

  /** The same for the types that a cluster takes only once it has a later version. */
  private static final List<Event.Type> LATER_MIX =
      List.of(
          Event.Type.MUTE,
          Event.Type.UNMUTE,
          Event.Type.BLOCK,
          Event.Type.UNBLOCK,
          Event.Type.COMMENT,
          Event.Type.COMMENT,
          Event.Type.COMMENT,
          Event.Type.COMMENT,
          Event.Type.COMMENT,
          Event.Type.HIDE,
          Event.Type.HIDE,
          Event.Type.UNHIDE,
          Event.Type.UNHIDE);

  /**
   * A close is final, so only the last few users send one. For each of them, one event in so many
   * is a close, so that short and long runs both have one in their middle.
   */
  private static final Map<Long, Integer> EVENTS_PER_CLOSE =
      Map.of(id(23), 12, id(22), 50, id(21), 300);

  private final SplittableRandom random;
  private final LongSupplier unixMillis;
  private final Map<Long, Integer> eventCounts = new HashMap<>();
  private final Map<Long, List<Identity>> postsByAuthor = new HashMap<>();
  private final List<Identity> posts = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();

  /** For each author, a post that other events name although it is not sent yet. */
  private final Map<Long, Identity> announced = new HashMap<>();

  private final Map<Identity, Long> restaurants = new HashMap<>();

  /** For each user, the other user of each follow, mute or block that involves them. */
  private final Map<Long, List<Long>> named = new HashMap<>();

  private final Map<Identity, Event> comments = new HashMap<>();
  private final Set<Identity> commented = new LinkedHashSet<>();

  /** For each author, the post of their last takedown. */
  private final Map<Long, Identity> lastTakenDown = new HashMap<>();

  private boolean hasLaterTypes;
  private int texts;
  private boolean hasSpell;

  World(SplittableRandom random, LongSupplier unixMillis) {
    this.random = random;
    this.unixMillis = unixMillis;
  }

  /** Small and huge ids by turns, so that they sort differently as text, doubles and numbers. */
  private static long id(int n) {
    return n % 2 == 0 ? 9L * n : Long.MAX_VALUE - n / 2;
  }

  private static List<Long> ids(int count) {
    return IntStream.range(0, count).mapToObj(World::id).toList();
  }

  /** From now on some events are mutes, blocks, comments, takedowns and closes. */
  void addLaterTypes() {
    hasLaterTypes = true;
  }

  boolean hasLaterTypes() {
    return hasLaterTypes;
  }

  /** The comment that an event is or changes, if any. */
  @Nullable Event commentOf(Event event) {
    if (event.type() == Event.Type.COMMENT) {
      return event;
    }
    return event.type().isPost() || event.type().changesPost() ? comments.get(event.owner()) : null;
  }

  /** Every post and comment that a comment has named. */
  Set<Identity> commented() {
    return commented;
  }

  /** Mostly someone with whom the user has a past, so that a pair's switches meet. */
  long acquaintanceOf(long user) {
    List<Long> known = named.get(user);
    return known == null || random.nextInt(4) == 0 ? otherThan(user, USERS) : mostlyRecent(known);
  }

  /** A recent event of a user other than a restriction, or else any. */
  Event pastEventOf(long user) {
    return events.reversed().stream()
        .limit(10L * RECENT)
        .filter(event -> event.actor() == user && !event.type().isRestriction())
        .skip(random.nextInt(3))
        .findFirst()
        .orElseGet(this::pastEvent);
  }

  Event newEvent(long actor) {
    Event.Type type = nextType(actor);
    Event event =
        switch (type) {
          case REVIEW, PHOTO, CHECKIN -> newPost(actor, type);
          case LIKE, UNLIKE -> about(actor, type, postOf(any(USERS)));
          case EDIT, DELETE -> about(actor, type, postOf(actor));
          case COMMENT -> newComment(actor);
          case CLOSE -> new Event(actor, nextId(actor), time(), type, 0, 0, 0, "", "");
          case HIDE, UNHIDE -> newTakedown(actor, type);
          case FOLLOW, UNFOLLOW ->
              new Event(actor, nextId(actor), time(), type, otherThan(actor, USERS), 0, 0, "", "");
          case MUTE, UNMUTE, BLOCK, UNBLOCK ->
              new Event(actor, nextId(actor), time(), type, acquaintanceOf(actor), 0, 0, "", "");
        };
    if (type.namesUser()) {
      named.computeIfAbsent(actor, _ -> new ArrayList<>()).add(event.target());
      named.computeIfAbsent(event.target(), _ -> new ArrayList<>()).add(actor);
    }
    events.add(event);
    if (type.isPost()) {
      restaurants.put(event.identity(), event.target());
    }
    return event;
  }

  private Event.Type nextType(long actor) {
    Integer perClose = hasLaterTypes ? EVENTS_PER_CLOSE.get(actor) : null;
    if (perClose != null && random.nextInt(perClose) == 0) {
      return Event.Type.CLOSE;
    }
    return hasLaterTypes && random.nextInt(3) == 0 ? any(LATER_MIX) : any(MIX);
  }

  /** A recent event that a close of the user's account bears on, or null if there is none. */
  @Nullable Event pastEventEndedBy(long user) {
    List<Event> ended =
        events.reversed().stream()
            .limit(10L * RECENT)
            .filter(event -> event.type() != Event.Type.CLOSE)
            .filter(event ->
                event.actor() == user || (event.type().namesUser() && event.target() == user))
            .toList();
    return ended.isEmpty() ? null : any(ended);
  }

  /** A delete of another's post, which makes its whole request invalid. */
  Event invalidEvent(long actor) {
    return about(actor, Event.Type.DELETE, postOf(otherThan(actor, USERS)));
  }

  /** The identity of a post or a comment with other content, which may be of the other kind. */
  Event rivalOf(Event post) {
    if (post.type() == Event.Type.COMMENT || (hasLaterTypes && random.nextInt(4) == 0)) {
      long time = random.nextBoolean() ? post.time() : time();
      return post.type() == Event.Type.COMMENT && random.nextInt(3) == 0
          ? new Event(
              post.actor(), post.id(), time, Event.Type.CHECKIN, any(RESTAURANTS), 0, 0, text(), "")
          : comment(
              post.identity(), time, random.nextBoolean() ? post.post() : mostlyRecent(posts));
    }
    return new Event(
        post.actor(),
        post.id(),
        random.nextBoolean() ? post.time() : time(),
        post.type(),
        otherThan(post.target(), RESTAURANTS),
        0,
        post.rating(),
        text(),
        post.url());
  }

  /** The restaurant of a post, or any if the post is not sent yet. */
  long restaurantOf(Identity post) {
    return restaurants.getOrDefault(post, any(RESTAURANTS));
  }

  boolean isEmpty() {
    return events.isEmpty();
  }

  Event pastEvent() {
    return mostlyRecent(events);
  }

  /** Every post and comment that was sent or named. */
  List<Identity> posts() {
    return posts;
  }

  <T> T any(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }

  <T> T mostlyRecent(List<T> list) {
    return any(
        random.nextInt(5) == 0
            ? list
            : list.subList(Math.max(0, list.size() - 1 - random.nextInt(RECENT)), list.size()));
  }

  private Event newPost(long actor, Event.Type type) {
    long id = announce(actor).id();
    announced.remove(actor);
    boolean review = type == Event.Type.REVIEW;
    return new Event(
        actor,
        id,
        time() + (random.nextInt(50) == 0 ? random.nextLong(MOST_AHEAD_MILLIS) : 0),
        type,
        any(RESTAURANTS),
        0,
        review ? 1 + random.nextInt(5) : 0,
        review || random.nextBoolean() ? text() : "",
        type == Event.Type.PHOTO ? "https://photos.example/" + id : "");
  }

  /** Most go to what two users have written, so that some lists take several pages. */
  private Event newComment(long actor) {
    Identity post = postOf(any(random.nextInt(3) == 0 ? USERS : USERS.subList(0, 2)));
    Identity own = announce(actor);
    announced.remove(actor);
    return comment(own, time(), post);
  }

  private Event comment(Identity own, long time, Identity post) {
    Event comment =
        new Event(
            own.actor(),
            own.id(),
            time,
            Event.Type.COMMENT,
            post.actor(),
            post.id(),
            0,
            text(),
            "");
    comments.put(own, comment);
    commented.add(post);
    return comment;
  }

  /** Most name the same post as the author's last one, so that hides and unhides meet. */
  private Event newTakedown(long actor, Event.Type type) {
    Identity last = lastTakenDown.get(actor);
    Identity post = last != null && random.nextInt(type.isOn() ? 2 : 6) > 0 ? last : postOf(actor);
    lastTakenDown.put(actor, post);
    long by = random.nextBoolean() ? any(USERS) : -1;
    return new Event(actor, nextId(actor), time(), type, actor, post.id(), 0, "", "", by);
  }

  private Event about(long actor, Event.Type type, Identity post) {
    return new Event(
        actor,
        nextId(actor),
        time(),
        type,
        post.actor(),
        post.id(),
        0,
        type == Event.Type.EDIT ? text() : "",
        "");
  }

  private Identity postOf(long author) {
    List<Identity> own = postsByAuthor.getOrDefault(author, List.of());
    if (own.isEmpty() || random.nextInt(8) == 0) {
      return announce(author);
    }
    return any(random.nextInt(4) == 0 ? own : own.subList(Math.max(0, own.size() - 3), own.size()));
  }

  private Identity announce(long author) {
    return announced.computeIfAbsent(
        author,
        _ -> {
          Identity post = new Identity(author, nextId(author));
          posts.add(post);
          postsByAuthor.computeIfAbsent(author, _ -> new ArrayList<>()).add(post);
          return post;
        });
  }

  /** All actors go through the same ids, so that some posts tie on both time and id. */
  private long nextId(long actor) {
    return id(eventCounts.merge(actor, 1, Integer::sum) - 1);
  }

  private long time() {
    long now = unixMillis.getAsLong();
    return switch (random.nextInt(10)) {
      case 0 -> now - random.nextLong(60_000);
      case 1 -> now / 86_400_000 * 86_400_000;
      case 2, 3 -> now;
      default -> now / 2000 * 2000;
    };
  }

  /** No two texts are equal, so that a text tells which event it came from. */
  private String text() {
    String word = any(WORDS);
    long mark = random.nextLong();
    int place = texts++ % SPELL_PERIOD;
    hasSpell = place == 0 ? mark % 2 == 0 : hasSpell;
    boolean isLong = hasSpell && place >= SPELL_START && place < SPELL_START + SPELL_TEXTS;
    int words = isLong ? LONG_TEXT_BYTES / word.getBytes(StandardCharsets.UTF_8).length : 1;
    return word.repeat(words) + " " + Long.toHexString(mark);
  }

  private long otherThan(long id, List<Long> ids) {
    return ids.get((ids.indexOf(id) + 1 + random.nextInt(ids.size() / 2)) % ids.size());
  }
}
