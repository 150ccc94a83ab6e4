package feedshift.simhost;

import feedshift.runtime.Bottleneck;
import java.util.ArrayDeque;

/** One direction of a connection. On a link of limited bandwidth, messages cross in packets. */
final class SimPipe {
  /** About what TCP, TLS and the frame add to a message. */
  private static final int HEADER_BYTES = 80;

  /** {@code onPart} runs for each packet but the last, and {@code arrival} for that. */
  record Message(SimHost to, int bytes, Runnable onPart, Runnable arrival) {}

  private final SimWorld world;
  private final SimNetwork.Link link;
  private final ArrayDeque<Message> waiting = new ArrayDeque<>();

  /** How much of the first waiting message has left. */
  private int sentBytes;

  private boolean awaitsTurn;
  private long lastDue;

  SimPipe(SimWorld world, SimNetwork.Link link) {
    this.world = world;
    this.link = link;
  }

  boolean isCut() {
    return link.cut;
  }

  boolean isNarrow() {
    return link.bottleneck != null;
  }

  void send(Message message) {
    waiting.add(message);
    sendWaiting();
  }

  private void sendWaiting() {
    while (!awaitsTurn && !waiting.isEmpty()) {
      Bottleneck bottleneck = link.bottleneck;
      if (bottleneck == null) {
        Message message = waiting.remove();
        carry(world.nanoTime(), message.to(), message.arrival());
      } else if (link.cut || !waiting.getFirst().to().isAlive()) {
        waiting.remove();
        sentBytes = 0;
      } else {
        sendPacket(bottleneck);
      }
    }
  }

  private void sendPacket(Bottleneck bottleneck) {
    Message message = waiting.getFirst();
    int left = HEADER_BYTES + message.bytes() - sentBytes;
    int bytes = Math.min(left, Bottleneck.PACKET_BYTES);
    long passesAt = bottleneck.pass(bytes, world.nanoTime());
    carry(passesAt, message.to(), bytes < left ? message.onPart() : message.arrival());
    sentBytes += bytes;
    if (bytes == left) {
      waiting.remove();
      sentBytes = 0;
    }
    long turn = bottleneck.nextTurn(passesAt);
    awaitsTurn = turn > world.nanoTime();
    if (awaitsTurn) {
      world.agenda().add(turn, null, this::takeTurn);
    }
  }

  private void takeTurn() {
    awaitsTurn = false;
    sendWaiting();
  }

  private void carry(long leavesAt, SimHost to, Runnable arrival) {
    lastDue = Math.max(lastDue, leavesAt + link.drawDelay());
    world
        .agenda()
        .add(
            lastDue,
            to,
            () -> {
              if (!link.cut) {
                arrival.run();
              }
            });
  }
}
