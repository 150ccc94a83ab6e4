package feedshift.core.event;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import feedshift.runtime.ByteWriter;
import org.junit.jupiter.api.Test;

class ShortEventTest {
  private static final int AT = 3;

  @Test
  void itReadsWhatWasWrittenAtEveryLengthOfTheTime() {
    for (EventType type : EventType.values()) {
      for (int bits = 0; bits < 56; bits++) {
        byte[] bytes = bytesOf(type, 1L << bits).toArray();
        int length = bytes.length - AT;
        boolean isLike = type == EventType.LIKE || type == EventType.UNLIKE;

        assertEquals(isLike, ShortEvent.isLikeOrUnlike(bytes, AT, length));
        assertEquals(
            type == EventType.FOLLOW || type == EventType.UNFOLLOW,
            ShortEvent.isFollowOrUnfollow(bytes, AT, length));
        if (isLike) {
          assertEquals(11, ShortEvent.actor(bytes, AT));
          assertEquals(13, ShortEvent.subject(bytes, AT));
          assertEquals(14, ShortEvent.post(bytes, AT, length));
        }
      }
    }
  }

  @Test
  void aLikeThatDoesNotEndWithItsPostIsLeftToAView() {
    byte[] bytes = bytesOf(EventType.LIKE, 1_767_225_600_000L).putByte(0).toArray();

    assertFalse(ShortEvent.isLikeOrUnlike(bytes, AT, bytes.length - AT));
    assertFalse(ShortEvent.isLikeOrUnlike(bytes, AT, bytes.length - AT - 2));
  }

  private static ByteWriter bytesOf(EventType type, long time) {
    ByteWriter out = new ByteWriter().put(new byte[AT], 0, AT);
    new Event(11, 12, time, type, 13, type.namesPost() ? 14 : 0, 0, null, null).write(out);
    return out;
  }
}
