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

/**
 * Asks both peers for the receipts of a {@link RestartProof}, and keeps them current. The requests
 * also carry the replica's {@link Pledge}.
 */
public final class ReceiptRequests {
  /** A peer may have restarted, and so lost its receipt, while it could not reach this replica. */
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** If a peer has just died, the group has no majority for this long. */
  private static final Duration SEAT_PATIENCE = Duration.ofMillis(600);

  private final Group group;
  private final RestartProof proof;
  private final Pledge pledge;
  private final BooleanSupplier holdsSeat;
  private final BooleanSupplier hasLeft;

  /** How often each peer has been heard to restart. */
  private final Map<Integer, Integer> restarts = new HashMap<>();

  /** The peers that have not been heard from since their last restart. */
  private final Set<Integer> starting = new HashSet<>();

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
   * Call before the peer gets an answer. It may replace a machine that still runs, and that would
   * honour its receipt for ever.
   */
  public void peerRestarted(int peer) {
    restarts.merge(peer, 1, Integer::sum);
    starting.add(peer);
    proof.holdReceipt(peer, 0);
  }

  /** A peer that asks for a receipt may be able to give one too. */
  public void peerAsks(int peer, RaftApi.AskReceipt asked) {
    pledge.askedBy(peer, asked);
    if (starting.remove(peer)) {
      ask(peer);
    }
  }

  /** If the peer had seemed dead, the pledge to the other one should end. */
  public void heardFrom(int peer) {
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
              heardFrom(peer);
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
