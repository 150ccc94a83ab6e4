package feedshift.harness.history;

import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The reads that show comments. */
final class CommentReads {
  private static final Pattern TAKES_COUNTS =
      Pattern.compile(".*/(feed|posts(/\\d+)?|comments)(\\?.*)?");

  private CommentReads() {}

  static String listOf(Identity post, SplittableRandom random) {
    return post.path()
        + "/comments"
        + (random.nextInt(4) == 0 ? "" : "?limit=" + (1 + random.nextInt(3)));
  }

  /** The same read with the numbers of comments, if it can have them. */
  static String withCounts(String path) {
    if (!TAKES_COUNTS.matcher(path).matches()) {
      return path;
    }
    return path.contains(ViewReads.INCLUDE_LIKES)
        ? path.replace(ViewReads.INCLUDE_LIKES, ViewReads.INCLUDE_LIKES + ",comments")
        : Traffic.with(path, "include=comments");
  }

  /** Reads that show every comment on these posts, and every count. */
  static List<String> ofEverything(Collection<Identity> posts) {
    return posts.stream()
        .flatMap(post -> Stream.of(post.path() + "/comments?limit=5", withCounts(post.path())))
        .toList();
  }
}
