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

/** Asks both peers for the receipts of a {@link RestartProof}, and keeps them current. */
public final class ReceiptRequests {
  /** A peer may have restarted, and so lost its receipt, while it could not reach this replica. */
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** If a peer has just died, the group has no majority for this long. */
  private static final Duration SEAT_PATIENCE = Duration.ofMillis(600);

  private final Group group;
  private final RestartProof proof;
  private final BooleanSupplier holdsSeat;

  /** How often each peer has been heard to restart. */
  private final Map<Integer, Integer> restarts = new HashMap<>();

  /** The peers that have not been heard from since their last restart. */
  private final Set<Integer> starting = new HashSet<>();

  /** {@code holdsSeat} is whether this process remembers every promise, and may make more. */
  public ReceiptRequests(Group group, RestartProof proof, BooleanSupplier holdsSeat) {
    this.group = group;
    this.proof = proof;
    this.holdsSeat = holdsSeat;
  }

  /** {@code hasLeft} is whether the replica is closed, so that a later one may have its proof. */
  public void start(BooleanSupplier hasLeft) {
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

  /** A peer that asks for a receipt can give one too. */
  public void peerAsks(int peer) {
    if (starting.remove(peer)) {
      ask(peer);
    }
  }

  private void ask(int peer) {
    if (!holdsSeat.getAsBoolean()) {
      return;
    }
    proof.restamp();
    long start = proof.start();
    int restartsBefore = restarts.getOrDefault(peer, 0);
    group
        .loop()
        .call(
            peer,
            RaftApi.RECEIPT,
            new RaftApi.AskReceipt(group.id(), start, proof.stamp()),
            PERIOD,
            receipt -> {
              if (start == proof.start() && restartsBefore == restarts.getOrDefault(peer, 0)) {
                proof.holdReceipt(peer, receipt.number());
              }
            },
            _ -> {});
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
            new RaftApi.AskReceipt(group.id(), 0, 0),
            SEAT_PATIENCE,
            receipt -> given.complete(receipt.number()),
            _ -> given.complete(0L));
    return given;
  }
}
