package feedshift.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderFinderTest {
  @Test
  void followsHintsAndOtherwiseTriesTheNextMember() {
    LeaderFinder finder = new LeaderFinder(new int[] {4, 5, 6});
    finder.refusedBy(4, new Refused(Refused.Reason.OVERLOADED, "busy"));
    finder.refusedBy(5, new Refused(Refused.Reason.TIMEOUT, "an older call"));
    assertThat(finder.leader()).isEqualTo(4);
    finder.refusedBy(4, new Refused(Refused.Reason.NOT_LEADER, "ask 6", 6));
    assertThat(finder.leader()).isEqualTo(6);
    finder.refusedBy(6, new Refused(Refused.Reason.UNREACHABLE, "down"));
    assertThat(finder.leader()).isEqualTo(4);
  }
}
