package feedshift.store.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.views.changes.ChangeSet;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.directory.PostRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The events of a {@link BuildWarmup}, each of which follows from its offset. They are uneven, so
 * that a build takes the branches for short rows and for long ones.
 */
final class MadeUpLog {
  /** The types of each round of events. Its first is a post that later events name. */
  private static final EventType[] ROUND = {
    EventType.REVIEW, EventType.FOLLOW, EventType.LIKE, EventType.CHECKIN,
    EventType.FOLLOW, EventType.LIKE, EventType.PHOTO, EventType.FOLLOW,
    EventType.LIKE, EventType.CHECKIN, EventType.FOLLOW, EventType.LIKE
  };

  /** In one round of so many, the likes make way for rarer types. */
  private static final int RARE = 16;

  private static final EventType[] RARE_TYPES = {
    EventType.UNLIKE, EventType.EDIT, EventType.UNFOLLOW, EventType.DELETE
  };

  private static final int USERS = 20_000;
  private static final long FIRST_MILLIS = 1_767_225_600_000L;
  private static final int MILLIS_PER_EVENT = 1000;
  private static final String[] WORDS =
      "a rehearsal of the move has words that come and go like those in most reviews "
          .split("(?<= )");

  private final Sharding sharding;

  MadeUpLog(Sharding sharding) {
    this.sharding = sharding;
  }

  /** What the events between two offsets derive to. */
  ChangeSet changes(long from, long to) {
    Long2ObjectMap<List<PostRecord>> siblings = new Long2ObjectOpenHashMap<>();
    for (long offset = from; offset < to; offset++) {
      if (typeAt(offset) == EventType.DELETE) {
        List<PostRecord> both = List.of(recordAt(deletedBy(offset)), recordAt(offset));
        siblings.put(deletedBy(offset), both);
        siblings.put(offset, both);
      }
    }
    ChangeWriter writer =
        new ChangeWriter(
            sharding,
            List.of(siblings, new Long2ObjectOpenHashMap<>()),
            new Place(from, 0),
            new Place(to, 0));
    for (long offset = from; offset < to; offset++) {
      writer.add(eventAt(offset), Dc.EAST, offset, true);
    }
    return writer.finish();
  }

  private static EventType typeAt(long offset) {
    EventType usual = ROUND[(int) (offset % ROUND.length)];
    return usual == EventType.LIKE && offset / ROUND.length % RARE == RARE - 1
        ? RARE_TYPES[(int) (offset % ROUND.length) * RARE_TYPES.length / ROUND.length]
        : usual;
  }

  /** A post of about half the age of the log, which no other delete names. */
  private static long deletedBy(long offset) {
    return offset / ROUND.length / 2 * ROUND.length;
  }

  private static PostRecord recordAt(long offset) {
    return PostRecord.of(eventAt(offset), Dc.EAST, offset);
  }

  private static EventView eventAt(long offset) {
    SplittableRandom random = new SplittableRandom(Bytes.mix(offset));
    EventType type = typeAt(offset);
    long named =
        type == EventType.DELETE
            ? deletedBy(offset)
            : skewed(random, offset / ROUND.length + 1) * ROUND.length;
    long actor = type.changesPost() ? actorAt(named) : actorAt(offset);
    long subject = type.namesPost() ? actorAt(named) : idOf(skewed(random, USERS));
    if (type == EventType.UNFOLLOW) {
      // It ends the follow that is next to that post.
      actor = actorAt(named + 1);
      subject = eventAt(named + 1).subject();
    }
    ByteWriter bytes = new ByteWriter();
    new Event(
            actor,
            idOf(offset),
            FIRST_MILLIS + MILLIS_PER_EVENT * (offset + random.nextInt(4 * ROUND.length)),
            type,
            subject == actor && !type.namesPost() ? idOf(USERS) : subject,
            type.namesPost() ? idOf(named) : 0,
            type == EventType.REVIEW ? random.nextInt(1, 6) : 0,
            type.hasBody() && type != EventType.CHECKIN ? text(random) : null,
            type == EventType.PHOTO
                ? ("https://example.com/" + idOf(offset)).getBytes(UTF_8)
                : null)
        .write(bytes);
    return new EventView().wrap(bytes.array(), 0, bytes.size());
  }

  private static long actorAt(long offset) {
    return idOf(USERS - 1 - skewed(new SplittableRandom(offset), USERS));
  }

  private static long idOf(long number) {
    return Bytes.mix(number) >>> 1;
  }

  /** Low numbers are far more likely. */
  private static long skewed(SplittableRandom random, long bound) {
    return random.nextLong(1 + random.nextLong(1 + random.nextLong(bound)));
  }

  private static byte[] text(SplittableRandom random) {
    StringBuilder text = new StringBuilder();
    for (long words = 1 + skewed(random, 200); words > 0; words--) {
      text.append(WORDS[random.nextInt(WORDS.length)]);
    }
    return text.toString().getBytes(UTF_8);
  }
}
