package feedshift.client;

import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A post's comments, newest first. Iterating over it fetches each page when it is needed. */
public final class Comments implements Iterable<Comments.Item> {
  /** A comment with its current text. Its author edits and deletes it by this id. */
  public record Item(long id, long author, Instant time, String text) {}

  /**
   * A part of the list, from one snapshot.
   *
   * @param next the cursor of the next page, or null at the end
   */
  public record Page(List<Item> items, @Nullable String next) {}

  private final Session session;
  private final PostId post;
  private final int pageSize;

  Comments(Session session, PostId post, int pageSize) {
    this.session = session;
    this.post = post;
    this.pageSize = pageSize;
  }

  /** The same list in pages of 1 to 200 comments. */
  public Comments pageSize(int comments) {
    return new Comments(session, post, comments);
  }

  /**
   * The page at a cursor from {@link Page#next}, or the first page for null. It throws a {@link
   * RefusedException} with status 404 if the post is unknown, or 410 if it is deleted.
   */
  public Page page(@Nullable String cursor) {
    String path = "/v1/users/" + post.author() + "/posts/" + post.id() + "/comments";
    return session
        .read(path, "limit=" + pageSize + Pages.parameter("cursor", cursor), RefusedTokens.ANYONE)
        .expect(Page.class);
  }

  public Stream<Item> stream() {
    return StreamSupport.stream(spliterator(), false);
  }

  @Override
  public Iterator<Item> iterator() {
    return new Pages<>(this::page, Page::items, Page::next);
  }
}
