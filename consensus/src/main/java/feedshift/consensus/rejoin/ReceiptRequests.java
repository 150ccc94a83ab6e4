package feedshift.consensus.rejoin;

import feedshift.consensus.group.Group;
import feedshift.consensus.replica.RestartProof;
import feedshift.consensus.wire.RaftApi;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks both peers for the receipts of a {@link RestartProof}, and keeps them current. The requests
 * also carry the replica's {@link Pledge}.
 */
public final class ReceiptRequests {
  /** A peer may have restarted, and so lost its receipt, while it could not reach this replica. */
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** If a peer has just died, the group has no majority for this long. */
  private static final Duration SEAT_PATIENCE = Duration.ofMillis(600);

  /** How long a stop waits for its pledge. A connection can take over a second after a cut. */
  private static final long LAST_PLEDGE_MILLIS = 1500;

  private static final Duration SHORT_PERIOD = Duration.ofMillis(50);

  private final Group group;
  private final RestartProof proof;
  private final Pledge pledge;
  private final BooleanSupplier holdsSeat;
  private final BooleanSupplier hasLeft;

  /** How often each peer has been heard to restart. */
  private final Map<Integer, Integer> restarts = new HashMap<>();

  /** The peers that have not been heard from since their last restart. */
  private final Set<Integer> starting = new HashSet<>();

  /** When each peer was last asked because it was heard from while it seemed dead. */
  private final Map<Integer, Long> probedAt = new HashMap<>();

  /** The peers that have answered since the replica began to stop. */
  private final Set<Integer> answeredLast = new HashSet<>();

  /** What a replica that is stopping does once its requests have ended. */
  private @Nullable Runnable afterLast;

  /**
   * Asks nothing before {@link #start}.
   *
   * @param holdsSeat whether this process remembers every promise, and may make more
   * @param hasLeft whether the replica is closed, so that a later one may have its proof
   */
  public ReceiptRequests(
      Group group,
      RestartProof proof,
      Pledge pledge,
      BooleanSupplier holdsSeat,
      BooleanSupplier hasLeft) {
    this.group = group;
    this.proof = proof;
    this.pledge = pledge;
    this.holdsSeat = holdsSeat;
    this.hasLeft = hasLeft;
  }

  public void start() {
    group
        .loop()
        .every(
            PERIOD,
            () -> {
              if (!hasLeft.getAsBoolean()) {
                proof.renew();
                askBoth();
              }
            });
  }

  public void askBoth() {
    Arrays.stream(group.peers()).forEach(this::ask);
  }

  /**
   * Call before a clean stop. A peer may have died since the last request, and the next start will
   * then need a pledge to the other one.
   */
  public void askLast(Runnable then) {
    if (!holdsSeat.getAsBoolean() || afterLast != null) {
      then.run();
      return;
    }
    afterLast = then;
    answeredLast.clear();
    pledge.hurry();
    askLastUntil(group.millis() + LAST_PLEDGE_MILLIS);
  }

  private void askLastUntil(long endMillis) {
    if (group.millis() >= endMillis) {
      endLast();
    } else if (afterLast != null) {
      askBoth();
      group.loop().schedule(SHORT_PERIOD, () -> askLastUntil(endMillis));
    }
  }

  private void endLast() {
    Runnable then = afterLast;
    afterLast = null;
    if (then != null) {
      then.run();
    }
  }

  /**
   * Call before the peer gets an answer. It may replace a machine that still runs, and that would
   * honour its receipt for ever.
   */
  public void peerRestarted(int peer) {
    restarts.merge(peer, 1, Integer::sum);
    starting.add(peer);
    proof.holdReceipt(peer, 0);
    noteAlive(peer);
  }

  /** A peer that asks for a receipt may be able to give one too. */
  public void peerAsks(int peer, RaftApi.AskReceipt asked) {
    pledge.askedBy(peer, asked);
    if (starting.remove(peer)) {
      ask(peer);
    } else {
      heardFrom(peer);
    }
  }

  /** A peer that seemed dead is back only once it answers, since it may be unable to take calls. */
  public void heardFrom(int peer) {
    Long last = probedAt.get(peer);
    if (pledge.seemsDead(peer)
        && (last == null || group.millis() - last >= SHORT_PERIOD.toMillis())) {
      probedAt.put(peer, group.millis());
      ask(peer);
    }
  }

  /** If the peer had seemed dead, the pledge to the other one should end. */
  private void noteAlive(int peer) {
    if (pledge.heardFrom(peer) && proof.isPledged()) {
      ask(pledge.otherThan(peer));
    }
  }

  /** A process that has yet to rejoin only keeps up or ends the pledge that it has found. */
  private void ask(int peer) {
    boolean isSeated = holdsSeat.getAsBoolean();
    if (hasLeft.getAsBoolean() || !(isSeated || proof.isPledged())) {
      return;
    }
    if (isSeated) {
      proof.restamp();
    }
    RaftApi.AskReceipt asked = pledge.requestTo(peer);
    long pledgesBefore = pledge.pledgesSent();
    int restartsBefore = restarts.getOrDefault(peer, 0);
    group
        .loop()
        .call(
            peer,
            RaftApi.RECEIPT,
            asked,
            PERIOD,
            receipt -> {
              noteAlive(peer);
              if (asked.start() != proof.start()
                  || restartsBefore != restarts.getOrDefault(peer, 0)) {
                return;
              }
              if (isSeated) {
                proof.holdReceipt(peer, receipt.number());
              }
              if (pledge.answered(peer, asked, pledgesBefore, receipt)) {
                ask(peer);
              }
              answeredLast.add(peer);
              if (receipt.isPledged() || answeredLast.size() == 2) {
                endLast();
              }
            },
            refusal -> {
              if (pledge.refusedBy(peer, refusal)) {
                ask(pledge.otherThan(peer));
              }
            });
  }

  /** The receipts for a learner, in the order of the peers. One that was not given is 0. */
  public CompletableFuture<long[]> askForLearner() {
    int[] peers = group.peers();
    return askForLearner(peers[0])
        .thenCombine(askForLearner(peers[1]), (first, second) -> new long[] {first, second});
  }

  private CompletableFuture<Long> askForLearner(int peer) {
    CompletableFuture<Long> given = new CompletableFuture<>();
    group
        .loop()
        .call(
            peer,
            RaftApi.RECEIPT,
            new RaftApi.AskReceipt(group.id(), 0, 0, null, /* endsPledge= */ false),
            SEAT_PATIENCE,
            receipt -> given.complete(receipt.number()),
            _ -> given.complete(0L));
    return given;
  }
}
