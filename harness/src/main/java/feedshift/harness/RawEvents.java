package feedshift.harness;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The standard workload's events as fields, for a benchmark that plays the log's part itself. A
 * position names one event in each data center's stream. Safe on any thread.
 */
public final class RawEvents {
  private static final int FULL_CYCLES_PER_SECOND = 150;
  private static final int NEVER = Integer.MAX_VALUE;

  /**
   * An event, as the API has it.
   *
   * @param subject a post's restaurant, a named post's author, or the followed user
   */
  public record Fields(
      String type,
      long actor,
      long id,
      long time,
      long subject,
      long post,
      int rating,
      byte @Nullable [] text,
      byte @Nullable [] url) {}

  /** A post and its first delete, by their positions. Both are of one data center. */
  public record Deletion(long post, long delete) {}

  private final long seed;
  private final Scale scale;
  private final Workload workload;

  /** For each post, the position of its first delete. */
  private final int[] deletedAt;

  /** All posts by author and then by number, and where each author's posts begin there. */
  private final int[] byAuthor;

  private final int[] firstOfAuthor;

  /** The history at a fraction of the full scale, and so many seconds of live traffic. */
  public RawEvents(long seed, double fraction, int seconds) {
    this.seed = seed;
    scale = Scale.ofFraction(fraction);
    workload = through(seconds);
    int posts = (int) workload.count(Kind.POST);
    deletedAt = new int[posts];
    Arrays.fill(deletedAt, NEVER);
    for (long delete = workload.count(Kind.DELETE) - 1; delete >= 0; delete--) {
      int post = workload.subject(Kind.DELETE, delete);
      if (post < posts) {
        deletedAt[post] = (int) workload.positionOf(Kind.DELETE, delete);
      }
    }
    int[] authors =
        IntStream.range(0, posts).parallel().map(post -> workload.actor(Kind.POST, post)).toArray();
    firstOfAuthor = new int[scale.actives() + 1];
    Arrays.stream(authors).forEach(author -> firstOfAuthor[author]++);
    Arrays.parallelPrefix(firstOfAuthor, Integer::sum);
    byAuthor = new int[posts];
    for (int post = posts - 1; post >= 0; post--) {
      byAuthor[--firstOfAuthor[authors[post]]] = post;
    }
  }

  /** The same events, as far as a second of the live traffic. */
  Workload through(int second) {
    double perSecond = FULL_CYCLES_PER_SECOND * scale.fraction();
    long start = Workload.HISTORY_START_MS + Workload.HISTORY_SPAN_MS;
    long cycles = (long) Math.ceil(second * perSecond);
    return new Workload(
        seed, scale, List.of(new Round(start, perSecond * Mix.LIVE.length(), cycles, true)));
  }

  /** Where the streams stand after so many seconds of live traffic. */
  public long positionAt(int second) {
    return through(second).length();
  }

  /** An author's posts before a position that are not deleted by then, without their bodies. */
  public List<Fields> postsOf(long authorId, long position) {
    long author = workload.userWithId(authorId);
    List<Fields> posts = new ArrayList<>();
    if (author < scale.actives()) {
      for (int at = firstOfAuthor[(int) author]; at < firstOfAuthor[(int) author + 1]; at++) {
        long posted = workload.positionOf(Kind.POST, byAuthor[at]);
        if (posted < position && deletedAt[byAuthor[at]] >= position) {
          posts.add(at(byAuthor[at] % 2, posted).fields(false));
        }
      }
    }
    return posts;
  }

  public Draw at(int dc, long position) {
    return new Draw(workload.kindAt(position), workload.numberAt(dc, position));
  }

  /** One event. Most are passed over after a look at their actor and subject, which is cheap. */
  public final class Draw {
    private final Kind kind;
    private final long number;
    private final int subject;

    private Draw(Kind kind, long number) {
      this.kind = kind;
      this.number = number;
      subject = workload.subject(kind, number);
    }

    public boolean isPostOrDelete() {
      return kind == Kind.POST || kind == Kind.DELETE;
    }

    public long actor() {
      return workload.userId(workload.actor(kind, number));
    }

    public long subject() {
      return switch (kind) {
        case POST -> workload.restaurantId(subject);
        case FOLLOW, UNFOLLOW -> workload.userId(subject);
        default -> workload.userId(workload.actor(Kind.POST, subject));
      };
    }

    /** Null unless this is a post that is deleted at some time, or a delete of a post. */
    public @Nullable Deletion deletion() {
      int post = kind == Kind.POST ? (int) number : subject;
      return isPostOrDelete() && post < deletedAt.length && deletedAt[post] != NEVER
          ? new Deletion(workload.positionOf(Kind.POST, post), deletedAt[post])
          : null;
    }

    public Fields fields(boolean withBody) {
      Counter type = workload.counter(kind, number);
      long id = workload.eventId(kind, number);
      boolean namesPost = kind != Kind.POST && kind != Kind.FOLLOW && kind != Kind.UNFOLLOW;
      boolean hasText = withBody && (kind == Kind.POST || kind == Kind.EDIT);
      return new Fields(
          type.eventType(),
          actor(),
          id,
          workload.time(kind, number),
          subject(),
          namesPost ? workload.eventId(Kind.POST, subject) : 0,
          type == Counter.REVIEWS ? workload.rating(number) : 0,
          hasText ? ascii(workload.text(kind, number)) : null,
          withBody && type == Counter.PHOTOS ? ascii(EventWriter.PHOTO_URL + id) : null);
    }

    private static byte[] ascii(String text) {
      return text.getBytes(StandardCharsets.US_ASCII);
    }
  }
}
