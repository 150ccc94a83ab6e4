package feedshift.runtime;

/**
 * A kind of call between nodes. Ids are unique across the system: consensus has 1 to 19, log 20 to
 * 39, control 40 to 59, stores 60 to 79 and the node itself 80 to 99.
 *
 * @param storeRead whether the stores' injected latency applies to it
 * @param isForAnyRelease whether it is also sent to a node whose release is shut out
 */
public record Method<Q, R>(
    int id,
    String name,
    Codec<Q> request,
    Codec<R> answer,
    boolean storeRead,
    boolean isForAnyRelease) {
  /** The request or answer of a call that needs none. */
  public record None() {}

  public static final None NONE = new None();

  public Method(int id, String name, Codec<Q> request, Codec<R> answer, boolean storeRead) {
    this(id, name, request, answer, storeRead, false);
  }

  public static <Q, R> Method<Q, R> of(int id, String name, Class<Q> request, Class<R> answer) {
    return new Method<>(id, name, Codec.ofMessage(request), Codec.ofMessage(answer), false);
  }

  public Method<Q, R> asStoreRead() {
    return new Method<>(id, name, request, answer, true);
  }

  public Method<Q, R> forAnyRelease() {
    return new Method<>(id, name, request, answer, storeRead, true);
  }
}
