package feedshift.peers;

/** One client of a store. One thread uses it. */
@FunctionalInterface
interface PageReader extends AutoCloseable {
  Page firstPage(long user);

  default boolean isRight(long user, Page expected) {
    return firstPage(user).isSameAs(expected);
  }

  @Override
  default void close() {}
}
