package feedshift.consensus.rejoin;

import feedshift.consensus.group.Group;
import feedshift.consensus.replica.RaftApi;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Asks both peers for the receipts of a {@link CleanStop}, once the replica is out of Raft. */
public final class ReceiptRequest {
  /** It outlasts an attempt to connect that began during a cut, and the pause after that. */
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(2);

  /** One receipt will do for a stop, so a dead peer holds it up only this long. */
  private static final Duration SECOND_RECEIPT_PATIENCE = Duration.ofMillis(100);

  /** If a peer has just died, the group has no majority for this long. */
  private static final Duration SEAT_PATIENCE = Duration.ofMillis(600);

  private static final Duration RETRY = Duration.ofMillis(20);

  private final Group group;
  private final Duration patience;
  private final Duration patienceForSecond;
  private final IntPredicate mayRecover;
  private final Consumer<long[]> onEnd;
  private final List<Long> receipts = new ArrayList<>();
  private int unanswered;

  private ReceiptRequest(
      Group group,
      Duration patience,
      Duration patienceForSecond,
      IntPredicate mayRecover,
      Consumer<long[]> onEnd) {
    this.group = group;
    this.patience = patience;
    this.patienceForSecond = patienceForSecond;
    this.mayRecover = mayRecover;
    this.onEnd = onEnd;
  }

  /** Asks again until it has one receipt, but not a peer that has said that it stops too. */
  public static void forStop(Group group, Receipts given, Consumer<long[]> onEnd) {
    new ReceiptRequest(
            group, STOP_PATIENCE, SECOND_RECEIPT_PATIENCE, peer -> !given.hasLeft(peer), onEnd)
        .start();
  }

  /** Asks each peer once. */
  public static void forSeat(Group group, Consumer<long[]> onEnd) {
    new ReceiptRequest(group, SEAT_PATIENCE, SEAT_PATIENCE, _ -> false, onEnd).start();
  }

  private void start() {
    unanswered = group.peers().length;
    for (int peer : group.peers()) {
      ask(peer);
    }
    group.loop().schedule(patience, this::end);
  }

  private void ask(int peer) {
    if (unanswered <= 0) {
      return;
    }
    group
        .loop()
        .call(
            peer,
            RaftApi.LEAVE,
            new RaftApi.Leaving(group.id()),
            patience,
            receipt -> {
              receipts.add(receipt.number());
              group.loop().schedule(patienceForSecond, this::end);
              answered();
            },
            refusal -> {
              if (refusal.reason() != Refused.Reason.NOT_READY && mayRecover.test(peer)) {
                group.loop().schedule(RETRY, () -> ask(peer));
              } else {
                answered();
              }
            });
  }

  private void answered() {
    if (unanswered > 1) {
      unanswered--;
    } else {
      end();
    }
  }

  private void end() {
    if (unanswered > 0) {
      unanswered = 0;
      onEnd.accept(receipts.stream().mapToLong(Long::longValue).toArray());
    }
  }
}
