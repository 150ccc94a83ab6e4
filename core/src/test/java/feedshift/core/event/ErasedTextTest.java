package feedshift.core.event;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ErasedTextTest {
  private static final List<EventType> WITH_TEXT =
      List.of(EventType.REVIEW, EventType.PHOTO, EventType.CHECKIN, EventType.EDIT);

  private static byte[] sized(EventType type, int textBytes) {
    ByteWriter out = new ByteWriter();
    byte[] url = type == EventType.PHOTO ? "xxxxxxxxxxxxxxxx".getBytes(UTF_8) : null;
    new Event(
            7,
            type == EventType.EDIT ? 9 : 8,
            1L << 40,
            type,
            7,
            8,
            type == EventType.REVIEW ? 4 : 0,
            "x".repeat(textBytes).getBytes(UTF_8),
            url)
        .writeSized(out);
    return out.toArray();
  }

  private static EventView view(byte[] sized) {
    return new EventView().wrapNext(new ByteReader(sized));
  }

  private static byte[] erased(byte[] sized) {
    byte[] copy = sized.clone();
    ErasedText.erase(view(copy));
    return copy;
  }

  private static byte[] merged(byte[] first, byte[] second) {
    ByteWriter out = new ByteWriter();
    PostState.merge(new ByteReader(first), new ByteReader(second), out);
    return out.toArray();
  }

  @Test
  void keepsEverythingButTheTextAndEveryChecksumAroundIt() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] whole = sized(WITH_TEXT.get(seed % 4), 9 + random.nextInt(1 << random.nextInt(15)));
      byte[] record = new byte[whole.length + 100];
      random.nextBytes(record);
      int at = random.nextInt(100);
      System.arraycopy(whole, 0, record, at, whole.length);
      int checksum = Bytes.checksum(record, 0, record.length);

      EventView event = new EventView().wrapNext(new ByteReader(record, at, whole.length));
      ErasedText.erase(event);

      assertThat(Bytes.checksum(record, 0, record.length)).isEqualTo(checksum);
      assertThat(new String(record, ISO_8859_1)).doesNotContain("xxxx");
      assertThat(event.isErased()).isTrue();
      assertThat(ErasedText.fitsIn(event)).isFalse();
      assertThat(event.contentHash()).isEqualTo(view(whole).contentHash());
      assertThat(event.toEvent())
          .usingRecursiveComparison()
          .ignoringFields("text", "url")
          .isEqualTo(view(whole).toEvent());
    }
  }

  @Test
  void aShortTextGoesTooWhateverItsIds() {
    for (int seed = 0; seed < 20_000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long[] ids =
          random
              .longs(3)
              .map(id -> id >>> (random.nextBoolean() ? 1 : random.nextInt(1, 64)))
              .toArray();
      EventType type = WITH_TEXT.get(seed % 4);
      byte[] text = "x".repeat(random.nextInt(1, 9)).getBytes(UTF_8);
      boolean isPhoto = type == EventType.PHOTO;
      Event original =
          new Event(
              ids[0],
              ids[1],
              random.nextLong(1, 2L << random.nextInt(42)),
              type,
              type.isPost() ? ids[2] : ids[0],
              type.isPost() ? 0 : ids[2],
              type == EventType.REVIEW ? random.nextInt(1, 6) : 0,
              isPhoto ? null : text,
              isPhoto ? text : null);
      ByteWriter out = new ByteWriter();
      original.writeSized(out);
      byte[] plain = out.toArray();
      if (text.length == 8
          || !type.isPost()
          || Arrays.stream(ids).filter(id -> id < 1L << 32).count() >= 2) {
        assertThat(ErasedText.fitsIn(view(plain))).as("as an earlier release saved it").isTrue();
      }
      ErasedText.writeWithRoom(view(plain), out.clear());
      byte[] saved = out.toArray();
      PostState.of(view(saved), out.clear());
      assertThat(out.toArray()).isEqualTo(plain);
      assertThat(view(saved).contentHash()).isEqualTo(view(plain).contentHash());

      byte[] erased = erased(saved);

      assertThat(Bytes.checksum(erased, 0, erased.length))
          .isEqualTo(Bytes.checksum(saved, 0, saved.length));
      assertThat(new String(erased, ISO_8859_1)).doesNotContain("xxxx");
      assertThat(view(erased).isErased()).isTrue();
      assertThat(view(erased).contentHash()).isEqualTo(view(plain).contentHash());
      assertThat(view(erased).toEvent())
          .isEqualTo(
              new Event(
                  ids[0],
                  ids[1],
                  original.time(),
                  type,
                  original.subject(),
                  original.post(),
                  original.rating(),
                  null,
                  null));
      assertThat(merged(erased, plain)).isEqualTo(erased);
    }
  }

  @Test
  void anErasedEventCanBeWrittenAnew() {
    EventView event = view(sized(EventType.REVIEW, 8));

    ByteWriter out = new ByteWriter();
    ErasedText.write(event.toEvent(), event.contentHash(), out);
    EventView written = new EventView().wrap(out.array(), 0, out.size());
    assertThat(written.isErased()).isTrue();
    assertThat(written.rating()).isEqualTo(4);
    assertThat(written.contentHash()).isEqualTo(event.contentHash());
  }

  @Test
  void noStateWithAnErasedEventIsShownInEitherOrder() {
    byte[] post = sized(EventType.REVIEW, 5000);
    byte[] edit = sized(EventType.EDIT, 20);
    assertThat(PostState.shown(merged(post, edit))).isNotNull();
    for (byte[][] pair :
        new byte[][][] {
          {erased(post), post},
          {erased(post), edit},
          {post, erased(edit)},
          {merged(post, edit), erased(post)},
          {merged(post, edit), erased(edit)}
        }) {
      assertThat(merged(pair[0], pair[1])).isEqualTo(merged(pair[1], pair[0]));
      assertThat(PostState.shown(merged(pair[0], pair[1]))).isNull();
    }
  }
}
