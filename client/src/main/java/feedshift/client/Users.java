package feedshift.client;

import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A post's likers, a user's followers, or those whom a user follows, newest first. Iterating over
 * it fetches each page when it is needed.
 */
public final class Users implements Iterable<Users.Item> {
  /** A user, and the time of the like or follow. */
  public record Item(long user, Instant time) {}

  /**
   * A part of the list, from one snapshot.
   *
   * @param next the cursor of the next page, or null at the end
   */
  public record Page(List<Item> items, @Nullable String next) {}

  private final Session session;
  private final String path;
  private final int pageSize;

  Users(Session session, String path, int pageSize) {
    this.session = session;
    this.path = path;
    this.pageSize = pageSize;
  }

  /** The same list in pages of 1 to 200 items. */
  public Users pageSize(int items) {
    return new Users(session, path, items);
  }

  /** The page at a cursor from {@link Page#next}, or the first page for null. */
  public Page page(@Nullable String cursor) {
    return session
        .read(path, "limit=" + pageSize + Pages.parameter("cursor", cursor))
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
