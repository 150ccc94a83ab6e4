package feedshift.control.verify;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.Bench;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy and its source have one vote between them, until a separate build agrees with them. */
class KinshipTest {
  private static final int SHARD = 2;

  private final Bench bench = new Bench();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWrongCopyDoesNotOutvoteARightOneByBeingCopied(boolean changesLeader) {
    finish();
    bench.store(ROW_A).damage(SHARD);
    replace(ROW_C, ROW_A);
    if (changesLeader) {
      bench.controller = bench.newLeader();
    }
    assertMendedWhileKeeping(ROW_B);
  }

  @Test
  void norDoesItByBeingCopiedInAChain() {
    finish();
    bench.store(ROW_A).damage(SHARD);
    freeze(ROW_B);
    replace(ROW_C, ROW_A);
    awaitServing(ROW_C);
    replace(ROW_A, ROW_C);
    bench.frozen.clear();
    assertMendedWhileKeeping(ROW_B);
  }

  @Test
  void aCopyThatOnlyItsSourceHasSeenKeepsSharingItsVote() {
    finish();
    bench.store(ROW_A).damage(SHARD);
    freeze(ROW_B);
    replace(ROW_C, ROW_A);
    awaitServing(ROW_C);
    bench.run(1000);
    bench.frozen.clear();
    bench.run(1000);
    bench.command(Action.VERIFY);
    assertMendedWhileKeeping(ROW_B);
  }

  @Test
  void aCopyGetsItsOwnVoteOnceASeparateBuildHasAgreed() {
    finish();
    replace(ROW_C, ROW_A);
    awaitServing(ROW_C);
    bench.run(500);
    bench.store(ROW_B).damage(SHARD);
    bench.command(Action.VERIFY);
    bench.runUntil(() -> {
      assertThat(bench.shard(SHARD).live()).contains(ROW_A, ROW_C);
      return !bench.store(ROW_B).isWrong(SHARD);
    });
    bench.runUntil(() -> bench.store(ROW_B).holds(SHARD));
    assertThat(bench.plan(SHARD).barred()).containsExactly(ROW_B);
    assertThat(bench.plan(SHARD).borrowers()).as("after a mismatch, the log decides").isEmpty();
  }

  @Test
  void theListCopyAndOneRowCopyOutvoteAWrongCopyAndItsCopy() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.store(ROW_A).damage(SHARD);
    replace(ROW_C, ROW_A);
    bench.runUntil(() -> {
      assertThat(bench.shard(SHARD).live()).contains(LIST, ROW_B).doesNotContain(ROW_C);
      return !bench.store(ROW_A).isWrong(SHARD) && !bench.store(ROW_C).isWrong(SHARD);
    });
  }

  @Test
  void oneOfTwoLostCopiesIsReplayedSoThatTwoBuildsRemain() {
    finish();
    bench.restart(ROW_B);
    bench.restart(ROW_C);
    bench.run(200);
    assertThat(bench.plan(SHARD).barred()).containsExactly(ROW_B, ROW_C);
    assertThat(bench.plan(SHARD).borrowers()).containsExactly(ROW_B);
  }

  @Test
  void theFirstMoveBorrowsNothing() {
    bench.command(Action.START);
    bench.runUntil(() -> {
      assertThat(bench.plan(SHARD).borrowers()).isEmpty();
      return bench.allAre(ShardState.MOVED);
    });
  }

  private void finish() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);
  }

  private void replace(int node, int lender) {
    bench.restart(node);
    bench.runUntil(() -> bench.plan(SHARD).letsBorrow(node));
    assertThat(bench.plan(SHARD).bars(lender)).isFalse();
    bench.store(node).borrow(SHARD, bench.store(lender));
  }

  private void freeze(int node) {
    bench.frozen.add(node);
    bench.run(4000);
  }

  private void awaitServing(int node) {
    bench.runUntil(() -> IntStream.of(bench.shard(SHARD).live()).anyMatch(live -> live == node));
  }

  /** From the mismatch on, no wrong copy is read, and in the end all are right. */
  private void assertMendedWhileKeeping(int right) {
    bench.runUntil(() -> !bench.shard(SHARD).mismatch().isEmpty());
    bench.runUntil(() -> {
      int[] live = bench.shard(SHARD).live();
      assertThat(bench.shard(SHARD).holders()).contains(right);
      assertThat(IntStream.of(live)).noneMatch(node -> bench.store(node).isWrong(SHARD));
      return live.length == 3;
    });
  }
}
