package feedshift.control.flow;

import static feedshift.core.ListHeap.FULL;
import static feedshift.core.ListHeap.OVERFULL;

import feedshift.core.Dc;
import feedshift.core.ListHeap;
import java.util.List;

/**
 * Has writes refused before a list node runs out of memory. Mirrored events cannot be refused, so
 * each data center stops for the other's sake too. While they are parted, each takes only half of
 * the room that was left.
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
   * @param fullness of the copies that serve, as {@link ListHeap} gives it
   * @param expected the same once the other side's events have come, if it has saved as much
   * @param lacksRoom whether one of those copies could not be built
   */
  public record Node(String name, double fullness, double expected, boolean lacksRoom) {}

  private final Dc dc;
  private double fullness;
  private double expected;
  private double growthPerPeriod;
  private boolean isOverfull;
  private String noRoomHere = "";
  private String noRoomAbroad = "";
  private long heardAt;

  ListMemory(Dc dc) {
    this.dc = dc;
  }

  /** Call once in each {@link BackgroundPace#PERIOD}. */
  public void update(List<Node> nodes) {
    double before = expected;
    expected = nodes.stream().mapToDouble(Node::expected).max().orElse(0);
    // A fall, or the first report, says nothing about how fast it fills.
    double growth = before == 0 ? 0 : Math.max(0, expected - before);
    growthPerPeriod += (growth - growthPerPeriod) / 2;
    fullness = nodes.stream().mapToDouble(Node::fullness).max().orElse(0);
    // Deletes are the way back for a copy that no longer fits.
    isOverfull = nodes.stream().anyMatch(node -> node.fullness >= OVERFULL && !node.lacksRoom);
    noRoomHere =
        nodes.stream()
            .filter(node -> node.expected >= FULL || node.lacksRoom)
            .findFirst()
            .map(this::whyFull)
            .orElse("");
  }

  private String whyFull(Node node) {
    return "the list store is full (%s, in the %s%s), so %s: move to the row store with `feedshift migrate start`"
        .formatted(
            node.name,
            dc,
            node.fullness < FULL && !node.lacksRoom
                ? ", which keeps room for what the other data center has saved meanwhile"
                : "",
            isOverfull ? "no event is taken" : "only deletes and unfollows are taken");
  }

  boolean isOverfull() {
    return isOverfull;
  }

  /** The share of its heap that the fullest node's data takes. */
  public double fullness() {
    return fullness;
  }

  /** Whether it will reach its next limit before writes that are let through now have arrived. */
  boolean isAboutToFill() {
    return (expected < FULL ? expected - FULL : fullness - OVERFULL)
            + PERIODS_AHEAD * growthPerPeriod
        >= 0;
  }

  /** Why this data center has no room, or empty. */
  public String noRoomHere() {
    return noRoomHere;
  }

  /** What an operator should be told, or empty. */
  public String warning() {
    return noRoomHere.isEmpty() && fullness >= NEARLY_FULL
        ? "the list store is nearly full, and will soon refuse writes: move to the row store"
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
