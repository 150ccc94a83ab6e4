package feedshift.store.apply;

import static feedshift.store.apply.ReplayMemory.Answer.BORROW;
import static feedshift.store.apply.ReplayMemory.Answer.DO_WITHOUT;
import static feedshift.store.apply.ReplayMemory.Answer.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplayMemoryTest {
  private static final class Replay implements ReplayMemory.User {
    boolean isHeld;
    boolean isCancelled;

    @Override
    public boolean isHeld() {
      return isHeld;
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }

  private final ReplayMemory memory = new ReplayMemory(100);
  private final Replay main = new Replay();
  private final Replay likes = new Replay();
  private final Replay graph = new Replay();

  @Test
  void viewsTakeTurnsAfterTheMainTablesButDoNotWaitForAPause() {
    memory.claim(main);
    assertThat(memory.ask(likes)).isEqualTo(WAIT);
    main.isHeld = true;
    assertThat(memory.ask(likes)).isEqualTo(DO_WITHOUT);
    memory.release(main);
    assertThat(memory.ask(likes)).isEqualTo(BORROW);
    assertThat(memory.ask(likes)).isEqualTo(BORROW);
    assertThat(memory.ask(graph)).isEqualTo(WAIT);
    memory.release(likes);
    assertThat(memory.ask(graph)).isEqualTo(BORROW);
  }

  @Test
  void theMainTablesTakeTheirMemoryBack() {
    assertThat(memory.ask(likes)).isEqualTo(BORROW);
    memory.claim(main);
    assertThat(likes.isCancelled).isTrue();
    memory.release(likes);
    assertThat(memory.ask(graph)).isEqualTo(WAIT);
  }
}
