package feedshift.core.api;

import feedshift.core.api.LogApi.Place;
import feedshift.runtime.Method;
import java.util.List;

/**
 * The calls by which gateways have deleted texts erased. See docs/erasure.md.
 *
 * <p>Files are <em>clean</em> through some positions if they hold no text of an event there whose
 * post is deleted there too.
 *
 * <p>The fields about short texts are always true. Release 0.9.3 erases nothing unless they are.
 */
public final class ErasureApi {
  private ErasureApi() {}

  /** Gives a log node orders. It answers once those that its replicas have taken are durable. */
  public static final Method<Orders, LogReport> LOG =
      Method.of(230, "erase_log", Orders.class, LogReport.class);

  public static final Method<Orders, StoreReport> STORE =
      Method.of(231, "erase_store", Orders.class, StoreReport.class);

  public static final Method<Method.None, GatewayReport> GATEWAY =
      Method.of(232, "erase_gateway", Method.None.class, GatewayReport.class);

  /**
   * What a data center is to erase. A node keeps the highest values that it has been given.
   *
   * @param purge the number of the last purge
   * @param wanted the positions through which it wants all files clean
   * @param horizon the positions whose deletes both data centers show, and before which no
   *     verification or export is under way
   */
  public record Orders(long lineage, long purge, long[] wanted, long[] horizon) {
    /** Only asks for the report. */
    public static Orders none(int streams) {
      return new Orders(0, 0, new long[streams], new long[streams]);
    }
  }

  /**
   * How far a log node is.
   *
   * @param workingNodes the log nodes that have or await a seat, as far as it knows. It is empty
   *     from a node without replicas
   */
  public record LogReport(
      List<ReplicaReport> replicas, int[] workingNodes, boolean readsShortTexts) {}

  /** Asks a log replica for the orders that it has. */
  public static final Method<OrdersQuery, HeldOrders> ORDERS =
      Method.of(235, "erasure_orders", OrdersQuery.class, HeldOrders.class);

  public record HeldOrders(PartitionOrders orders, boolean coverShortTexts) {}

  /** The lineage is that of the callee's data center. */
  public record OrdersQuery(int partition, long lineage) {}

  /** One partition's part of the {@link Orders}. It is stored too. */
  public record PartitionOrders(long purge, Place wanted, Place horizon) {}

  /**
   * How far a log replica is.
   *
   * @param finishedPurge the last purge for which it has searched all its files
   * @param obstacle why it cannot go on, or empty
   * @param coversShortTexts always true
   */
  public record ReplicaReport(
      int partition,
      PartitionOrders orders,
      long finishedPurge,
      Place clean,
      String obstacle,
      boolean coversShortTexts) {}

  /**
   * How far a list or row node is.
   *
   * @param oldestNeededCut no read or verification in the data center needs an earlier one
   * @param obstacle why it cannot go on, or empty
   */
  public record StoreReport(
      long oldestNeededCut, long[] clean, String obstacle, boolean readsShortTexts) {}

  /**
   * What a gateway knows.
   *
   * @param oldestExportedCut the oldest cut that it is exporting, or {@link Long#MAX_VALUE}
   * @param retiredStores the store nodes of its data center that may be stopped for good
   */
  public record GatewayReport(
      long oldestExportedCut, int[] retiredStores, boolean readsShortTexts) {}

  /** Whether the posts of some erased events are deleted, from one current replica. */
  public static final Method<DeletesQuery, Deletes> DELETES =
      Method.of(233, "deletes", DeletesQuery.class, Deletes.class);

  /** Sized events of one partition, and the partition's place in a visible cut. */
  public record DeletesQuery(int partition, byte[] events, Place visible) {}

  /** How far a post's delete has come. */
  public enum Delete {
    MISSING,
    SAVED,
    VISIBLE
  }

  public record Deletes(List<Delete> ofEvents) {}

  /** Counts an author's deleted texts of which the event or the delete lies after a place. */
  public static final Method<WaitingQuery, Waiting> WAITING =
      Method.of(234, "erasures_waiting", WaitingQuery.class, Waiting.class);

  /**
   * A replica refuses it as overloaded while a long count goes on.
   *
   * @param question random, and the same in each repeat, which then joins that count. Release
   *     0.12.0 leaves it 0
   */
  public record WaitingQuery(int partition, long author, Place clean, long question) {}

  public record Waiting(long posts) {}
}
