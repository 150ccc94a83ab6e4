package feedshift.client;

import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** The comments on a post, newest first. Iterating over it fetches each page when it is needed. */
public final class Comments implements Iterable<Comment> {
  /**
   * A part of the list, from one snapshot.
   *
   * @param next the cursor of the next page, or null at the end
   */
  public record Page(List<Comment> items, @Nullable String next) {}

  private final Session session;
  private final String path;
  private final int pageSize;

  Comments(Session session, String path, int pageSize) {
    this.session = session;
    this.path = path;
    this.pageSize = pageSize;
  }

  /** The same list in pages of 1 to 200 comments. */
  public Comments pageSize(int comments) {
    return new Comments(session, path, comments);
  }

  /**
   * The page at a cursor from {@link Page#next}, or the first page for null. It throws a {@link
   * RefusedException} with status 404 if the post is unknown, 410 if it is deleted, and 451 if it
   * is taken down.
   */
  public Page page(@Nullable String cursor) {
    String query = "limit=" + pageSize + Pages.parameter("cursor", cursor) + session.included();
    return session.read(path, query).expect(Page.class);
  }

  public Stream<Comment> stream() {
    return StreamSupport.stream(spliterator(), false);
  }

  @Override
  public Iterator<Comment> iterator() {
    return new Pages<>(this::page, Page::items, Page::next);
  }
}
