package feedshift.harness.history;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The reads that show comments. */
final class CommentReads {
  private CommentReads() {}

  static String listOf(Identity post, SplittableRandom random) {
    return post.path()
        + "/comments"
        + (random.nextInt(4) == 0 ? "" : "?limit=" + (1 + random.nextInt(3)));
  }

  /** The same read with the numbers of comments, if it has entries. */
  static String withCounts(String path) {
    if (path.contains(ViewReads.INCLUDE_LIKES)) {
      return path.replace(ViewReads.INCLUDE_LIKES, ViewReads.INCLUDE_LIKES + ",comments");
    }
    return ViewReads.HAS_ENTRIES.matcher(path).matches()
        ? Traffic.with(path, "include=comments")
        : path;
  }

  /** Reads that show every comment and every count. */
  static List<String> ofEverything(List<Identity> posts) {
    return posts.stream()
        .flatMap(post -> Stream.of(post.path() + "/comments?limit=5", withCounts(post.path())))
        .toList();
  }
}
