package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class PageScanTest {
  private static final byte[] TELLING = "\"\\{}[],:-.e 09/\n".getBytes(StandardCharsets.US_ASCII);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void itReadsUsualPagesAsJacksonDoes() {
    for (int i = 0; i < 2000; i++) {
      byte[] page = usualPage();
      assertThat(scansLikeJackson(page, page.length)).isTrue();
    }
  }

  @Test
  void aDamagedPageIsGivenUpOrReadAsJacksonDoes() {
    int scanned = 0;
    for (int i = 0; i < 100_000; i++) {
      byte[] page = usualPage();
      int at = random.nextInt(page.length);
      int length = page.length;
      switch (random.nextInt(5)) {
        case 0 -> page[at] = (byte) random.nextInt(256);
        case 1 -> page[at] = TELLING[random.nextInt(TELLING.length)];
        case 2 -> System.arraycopy(page, at + 1, page, at, --length - at);
        case 3 -> {
          page = Arrays.copyOf(page, ++length);
          System.arraycopy(page, at, page, at + 1, length - at - 1);
        }
        default -> length = at;
      }
      scanned += scansLikeJackson(page, length) ? 1 : 0;
    }
    assertThat(scanned).as("damage that left a valid page").isBetween(5000, 50_000);
  }

  /** Whether the scan took the page. If so, Jackson must read the same without a complaint. */
  private static boolean scansLikeJackson(byte[] bytes, int length) {
    Answer answer = new Answer(200, EmptyHttpHeaders.INSTANCE, bytes, length);
    Page scanned = new Page();
    if (!scanned.scan(answer)) {
      return false;
    }
    Page parsed = new Page();
    parsed.parse(answer, false);
    assertThat(contents(scanned)).isEqualTo(contents(parsed));
    return true;
  }

  private static List<Object> contents(Page page) {
    List<Object> all = new ArrayList<>(List.of(String.valueOf(page.next())));
    for (Page.Entry it : page.entries()) {
      all.add(List.of(it.id, it.author, it.time, it.restaurant, it.rating, it.likers));
      all.add(Arrays.deepToString(new long[][] {it.ofPost, it.ofAuthor, it.ofRestaurant}));
    }
    return all;
  }

  private byte[] usualPage() {
    StringJoiner entries = new StringJoiner(",");
    for (int left = random.nextInt(3); left > 0; left--) {
      entries.add(
          "{'id':'#','author':'#','time':#,'type':'review','restaurant':'#'"
              + maybe(",'rating':#")
              + maybe(",'url':'https://photos.example/#'")
              + maybe(",'text':'" + Words.text(random.nextLong(), random.nextInt(40)) + "'")
              + ",'counters':{'post':{'likes':#,'unlikes':#},"
              + "'author':{'reviews':#,'photos':#,'checkins':#},"
              + "'restaurant':{'reviews':#,'photos':#,'checkins':#}}}");
    }
    String next = random.nextBoolean() ? "null" : "'Ab_#'";
    StringBuilder page = new StringBuilder();
    ("{'entries':[" + entries + "]" + maybe(",'top':'AAK#'") + ",'next':" + next + "}")
        .chars()
        .forEach(letter -> {
          if (letter == '#') {
            page.append(random.nextLong() >>> (random.nextBoolean() ? 1 : random.nextInt(1, 64)));
          } else {
            page.append(letter == '\'' ? '"' : (char) letter);
          }
        });
    return page.toString().getBytes(StandardCharsets.US_ASCII);
  }

  private String maybe(String field) {
    return random.nextBoolean() ? field : "";
  }
}
