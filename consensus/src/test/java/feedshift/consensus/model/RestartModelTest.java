package feedshift.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.model.RestartModel.Limits;
import feedshift.consensus.model.RestartModel.Outcome;
import feedshift.consensus.model.RestartModel.Rule;
import feedshift.simhost.KnownIssue;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** journal/crash-beside-a-dead-machine.md has the results of larger searches. */
class RestartModelTest {
  private static final Limits LIMITS =
      new Limits(
          Integer.getInteger("terms", 2),
          Integer.getInteger("entries", 2),
          Integer.getInteger("crashes", 1),
          !Boolean.getBoolean("no.replacement"),
          !Boolean.getBoolean("no.other.computer"));

  private static Outcome findLoss(Rule rule) {
    return new RestartModel(rule, LIMITS).find(world -> world.hasLostACommit);
  }

  @Test
  void noRunOfTheProductsRuleLosesACommit() {
    Outcome outcome = findLoss(Rule.MARK_AND_RECEIPT);

    assertThat(outcome.steps()).isEmpty();
    assertThat(outcome.states()).isGreaterThan(100_000);
  }

  /** An open bug: the first computer's memory cannot know what the node promised on the second. */
  @Test
  @ExpectedToFail(withExceptions = KnownIssue.class)
  void aNodeThatReturnsFromAnotherComputerWithAnOldDiskLosesNoCommit() {
    Outcome outcome =
        new RestartModel(Rule.MARK_AND_RECEIPT, new Limits(2, 2, 2, true, true))
            .find(world -> world.hasLostACommit);

    KnownIssue.unless(outcome.steps().isEmpty(), "it pairs up with the replaced machine");
  }

  @ParameterizedTest
  @EnumSource(names = {"MARK_ALONE", "RECEIPT_ALONE", "RECEIPT_OUTLASTS_ITS_GIVER"})
  void everyPartOfThatRuleIsNeeded(Rule weaker) {
    assertThat(findLoss(weaker).steps()).isPresent();
  }

  /** No rule can tell the two apart, and in the second only the dead member has a saved entry. */
  @Test
  void afterAPowerCutTwoSoundDisksLookLikeAnOldOneBesideALaggingOne() {
    World first = World.first();
    Predicate<World> looksUntouched =
        world ->
            world.at(0).isRestarted
                && world.at(2).isRestarted
                && world.at(0).memory.equals(Memory.EMPTY)
                && world.at(0).disk.equals(first.at(0).disk)
                && world.at(2).disk.equals(first.at(2).disk);
    RestartModel model = new RestartModel(Rule.NEVER, new Limits(1, 1, 2, false, false));

    assertThat(model.find(looksUntouched.and(world -> world.written == 0)).steps()).isPresent();
    assertThat(model.find(looksUntouched.and(world -> !world.committed.equals(Log.EMPTY))).steps())
        .isPresent();
  }
}
