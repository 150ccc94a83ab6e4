package feedshift.client;

import java.util.Iterator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A feed, newest first. Iterating over it fetches each page when it is needed. */
public final class Feed implements Iterable<Entry> {
  private final Session session;
  private final String path;

  /** The viewer that the path implies, if any. */
  private final long owner;

  private final int pageSize;
  private final @Nullable String newerThan;

  Feed(Session session, String path, long owner, int pageSize, @Nullable String newerThan) {
    this.session = session;
    this.path = path;
    this.owner = owner;
    this.pageSize = pageSize;
    this.newerThan = newerThan;
  }

  /** The same feed in pages of 1 to 200 entries. */
  public Feed pageSize(int entries) {
    return new Feed(session, path, owner, entries, newerThan);
  }

  /**
   * What has entered the feed since a {@link Page#top}. Read it to its end, and keep its first
   * page's top for the next refresh. Null gives the whole feed. A {@link RefusedException} with
   * status 410 says that the top is of no more use: reload the first page.
   */
  public Feed newerThan(@Nullable String top) {
    return new Feed(session, path, owner, pageSize, top);
  }

  /** The page at a cursor from {@link Page#next}, or the first page for null. */
  public Page page(@Nullable String cursor) {
    String place = Pages.parameter("cursor", cursor) + Pages.parameter("newer_than", newerThan);
    return session
        .read(path, "limit=" + pageSize + place + session.included(), owner)
        .expect(Page.class);
  }

  public Stream<Entry> stream() {
    return StreamSupport.stream(spliterator(), false);
  }

  @Override
  public Iterator<Entry> iterator() {
    return new Pages<>(this::page, Page::entries, Page::next);
  }
}
