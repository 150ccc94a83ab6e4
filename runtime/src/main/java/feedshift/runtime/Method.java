package feedshift.runtime;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A kind of call between nodes. Ids are unique across the system: consensus has 1 to 19, log 20 to
 * 39, control 40 to 59, stores 60 to 79 and the node itself 80 to 99.
 *
 * @param storeRead whether the stores' injected latency applies to it
 * @param inVersion1 the same call in version 1 of the protocol, if release 0.1.0 understands it
 */
public record Method<Q, R>(
    int id,
    String name,
    Codec<Q> request,
    Codec<R> answer,
    boolean storeRead,
    @Nullable Method<Q, R> inVersion1) {
  /**
   * The calls that cross between data centers and that release 0.1.0 understands: mirror_pull,
   * saved, visible, home_cuts, trailing and admin_relay. The request of visible has gained a last
   * field, which that release leaves unread.
   */
  private static final Set<Integer> SHARED_WITH_VERSION_1 = Set.of(24, 25, 40, 46, 47, 95);

  /** The request or answer of a call that needs none. */
  public record None() {}

  public static final None NONE = new None();

  public static <Q, R> Method<Q, R> of(int id, String name, Class<Q> request, Class<R> answer) {
    Method<Q, R> inVersion1 =
        SHARED_WITH_VERSION_1.contains(id)
            ? new Method<>(
                id, name, Codec.of(request).paddedWithZeros(1), Codec.of(answer), false, null)
            : null;
    return new Method<>(
        id, name, Codec.ofMessage(request), Codec.ofMessage(answer), false, inVersion1);
  }

  public Method<Q, R> asStoreRead() {
    return new Method<>(id, name, request, answer, true, inVersion1);
  }
}
