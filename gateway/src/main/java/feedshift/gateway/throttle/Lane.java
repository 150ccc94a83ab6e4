package feedshift.gateway.throttle;

import feedshift.core.api.FlowApi;
import feedshift.core.flow.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets one kind of write into the log while its {@link Window} has room and it keeps to its rate.
 * Past that, callers take turns, and one that is under its share does not wait. Times are in
 * milliseconds.
 */
final class Lane {

  /**
   * What a caller may take beyond its share, so that a light one sits out a stall of the stores.
   */
  private static final long ALLOWANCE = 2 * FlowApi.LARGEST_LIVE_NANOS;

  /** A rate that is not used is kept for this long, since writes and ticks come unevenly. */
  private static final long BURST = 200;

  /** This doubles a rate in 70 ticks. */
  private static final double EASING = 1.01;

  private static final int SLICES_PER_WINDOW = 3;
  private static final long SLICE_AT_A_RATE = 100;

  /**
   * A caller, as far as a gateway can tell. Its writes have a line for each doubling of their size,
   * so an app's single events do not wait behind its own batches.
   */
  record Caller(String address, int magnitude) {
    /** These reach past the largest request. */
    private static final int MAGNITUDES = 14;

    static Caller of(String address, int events) {
      return new Caller(address, Integer.highestOneBit(events));
    }

    static Stream<Caller> allOf(String address) {
      return IntStream.range(0, MAGNITUDES).mapToObj(bit -> new Caller(address, 1 << bit));
    }
  }

  /**
   * A write that wants its turn.
   *
   * @param kind see {@link Window#kindOf}
   * @param send sends about the given weight, or all if it cannot be cut, and returns what it sent
   */
  record Write(Caller caller, int kind, long deadline, LongUnaryOperator send, Runnable refuse) {}

  final Window window;
  private final FairQueue<Write> queue = new FairQueue<>();
  private final BooleanSupplier hasLogRoom;
  private double rate = Double.POSITIVE_INFINITY;

  /** The weight that has been sent beyond the rate. */
  private double owed;

  private long tickedAt;
  private int lastKind;

  Lane(Window window, BooleanSupplier hasLogRoom, long now) {
    this.hasLogRoom = hasLogRoom;
    this.window = window;
    tickedAt = now;
  }

  void add(Write write) {
    if ((queue.isEmpty() && hasRoom(write.kind)) || queue.isUnderShare(write.caller, ALLOWANCE)) {
      queue.charge(write.caller, send(write));
    } else {
      queue.add(write.caller, write);
    }
  }

  /** Takes the weight allowed in a millisecond, which may be infinite. */
  void tick(long now, double rate) {
    boolean startsAfresh = Double.isInfinite(rate) || Double.isInfinite(this.rate);
    owed = startsAfresh ? 0 : Math.max(-rate * BURST, owed - rate * (now - tickedAt));
    this.rate = rate;
    tickedAt = now;
    giveTurns();
    List<Write> overdue = new ArrayList<>();
    queue.removeIf(write -> now > write.deadline && overdue.add(write));
    overdue.forEach(write -> write.refuse.run());
    if (!isHeld()) {
      queue.forgive();
    }
  }

  /** The log has answered, and what it has not saved is given back. */
  void settled(Caller caller, int kind, long sentWeight, long savedWeight, long now) {
    window.settled(kind, sentWeight, savedWeight, now);
    if (savedWeight < sentWeight) {
      owed -= (double) (sentWeight - savedWeight);
      queue.charge(caller, savedWeight - sentWeight);
    }
    giveTurns();
  }

  private void giveTurns() {
    while (!queue.isEmpty() && hasRoom(queue.peek().kind)) {
      queue.serveNext(this::send);
    }
  }

  /** Whether a heavy caller's next write would have to wait. */
  boolean isHeld() {
    return !queue.isEmpty() || !hasRoom(lastKind);
  }

  private boolean hasRoom(int kind) {
    return hasLogRoom.getAsBoolean() && window.hasRoom(kind) && owed <= 0;
  }

  /** The next tick's rate once its cause has ended. All that waits must not burst out at once. */
  double easedRate() {
    return rate * EASING;
  }

  /** The weight that the rate allows in so much time. */
  long allowedIn(long millis) {
    return (long) Math.ceil(rate * millis);
  }

  private long send(Write write) {
    long most = Math.min(window.piece(write.kind, SLICES_PER_WINDOW), allowedIn(SLICE_AT_A_RATE));
    long weight = write.send.applyAsLong(most);
    lastKind = write.kind;
    window.sent(write.kind, weight);
    owed += Double.isInfinite(rate) ? 0 : (double) weight;
    return weight;
  }
}
