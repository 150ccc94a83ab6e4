package feedshift.control.flow;

import static feedshift.core.ListHeap.FULL;
import static feedshift.core.ListHeap.FULL_ONCE_MOVED;

import feedshift.core.Dc;
import feedshift.core.ListHeap;
import java.util.List;

/**
 * Stops the events that make a list store grow, before a node of it runs out of memory. Mirrored
 * events cannot be refused, so each data center stops for the other's sake too.
 */
public final class ListMemory {
  /** The fullness at which to warn. */
  static final double NEARLY_FULL = 0.6;

  private static final int PERIODS_AHEAD = 4;

  /** The other side's word stands through a short partition, whose backlog it will have to take. */
  private static final long HEEDED_MILLIS = 60_000;

  /**
   * One list node.
   *
   * @param fullness as {@link ListHeap} gives it
   * @param serves whether it has a shard that has not moved to the row store
   */
  public record Node(String name, double fullness, boolean serves) {}

  private final Dc dc;
  private double fullness;
  private double servingFullness;
  private double growthPerPeriod;
  private String noRoomHere = "";
  private String noRoomAbroad = "";
  private long heardAt;

  ListMemory(Dc dc) {
    this.dc = dc;
  }

  /** Call once in each {@link BackgroundPace#PERIOD}. */
  public void update(List<Node> nodes) {
    double serving =
        nodes.stream().filter(Node::serves).mapToDouble(Node::fullness).max().orElse(0);
    // A fall, or the first report, says nothing about how fast it fills.
    double growth = servingFullness == 0 ? 0 : Math.max(0, serving - servingFullness);
    growthPerPeriod += (growth - growthPerPeriod) / 2;
    servingFullness = serving;
    fullness = nodes.stream().mapToDouble(Node::fullness).max().orElse(0);
    noRoomHere =
        nodes.stream()
            .filter(node -> node.fullness >= (node.serves ? FULL : FULL_ONCE_MOVED))
            .findFirst()
            .map(node ->
                "the list store is full (%s, in the %s), so posts, edits and follows are refused: %s"
                    .formatted(
                        node.name,
                        dc,
                        node.serves
                            ? "move to the row store with `feedshift migrate start`"
                            : "end the move with `feedshift migrate finish`"))
            .orElse("");
  }

  /** The share of its heap that the fullest node's data takes. */
  public double fullness() {
    return fullness;
  }

  /** Whether it will be full before writes that are let through now have arrived. */
  boolean isAboutToFill() {
    return servingFullness + PERIODS_AHEAD * growthPerPeriod >= FULL;
  }

  /** Why this data center has no room, or empty. */
  public String noRoomHere() {
    return noRoomHere;
  }

  /** What an operator should be told, or empty. */
  public String warning() {
    return noRoomHere.isEmpty() && fullness >= NEARLY_FULL
        ? "the list store is nearly full, and will soon refuse posts, edits and follows: move to the row store, and finish the move"
        : noRoomHere;
  }

  /** Takes the other side's {@link #noRoomHere}. */
  public void heardRemote(String noRoom, long now) {
    noRoomAbroad = noRoom;
    heardAt = now;
  }

  String noRoom(long now) {
    return noRoomHere.isEmpty() && now - heardAt < HEEDED_MILLIS ? noRoomAbroad : noRoomHere;
  }
}
