package feedshift.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Goes through the items of a feed or a list, and fetches each page when it is needed. */
final class Pages<P, T> implements Iterator<T> {
  private final Function<@Nullable String, P> fetch;
  private final Function<P, List<T>> itemsOf;
  private final Function<P, @Nullable String> nextOf;
  private Iterator<T> items = Collections.emptyIterator();
  private @Nullable String cursor;
  private boolean ended;

  Pages(
      Function<@Nullable String, P> fetch,
      Function<P, List<T>> itemsOf,
      Function<P, @Nullable String> nextOf) {
    this.fetch = fetch;
    this.itemsOf = itemsOf;
    this.nextOf = nextOf;
  }

  /** A further parameter of a query, or nothing if it has no value. */
  static String parameter(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8);
  }

  @Override
  public boolean hasNext() {
    while (!items.hasNext() && !ended) {
      P page = fetch.apply(cursor);
      items = itemsOf.apply(page).iterator();
      cursor = nextOf.apply(page);
      ended = cursor == null;
    }
    return items.hasNext();
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return items.next();
  }
}
