package feedshift.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.model.RestartModel.Copied;
import feedshift.consensus.model.RestartModel.Limits;
import feedshift.consensus.model.RestartModel.Outcome;
import feedshift.consensus.model.RestartModel.Rule;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** journal/crash-beside-a-dead-machine.md has the results of larger searches. */
class RestartModelTest {
  private static final Limits LIMITS =
      new Limits(
          Integer.getInteger("terms", 2),
          Integer.getInteger("entries", 2),
          Integer.getInteger("crashes", 1),
          !Boolean.getBoolean("no.replacement"),
          !Boolean.getBoolean("no.other.computer"),
          Boolean.getBoolean("memory") ? Copied.MEMORY : Copied.NOTHING);

  private static Outcome findLoss(Rule rule, Limits limits) {
    return new RestartModel(rule, limits).find(world -> world.hasLostACommit);
  }

  @Test
  void noRunOfTheProductsRuleLosesACommit() {
    Outcome outcome = findLoss(Rule.PLEDGE, LIMITS);

    assertThat(outcome.steps()).isEmpty();
    assertThat(outcome.states()).isGreaterThan(100_000);
  }

  @Test
  void memoryThatIsPutBackWithTheDiskLosesACommitOnlyWithoutAPledge() {
    Limits limits = new Limits(2, 2, 1, false, false, Copied.MEMORY);

    assertThat(findLoss(Rule.LAPSING_RECEIPT, limits).steps()).isPresent();
    assertThat(findLoss(Rule.PLEDGE, limits).steps()).isEmpty();
  }

  @Test
  void aReplacementMustOutlastAPledgeToItsPredecessor() {
    Limits limits = new Limits(2, 0, 1, true, false, Copied.MEMORY);

    assertThat(new RestartModel(Rule.PLEDGE, limits).find(World::hasTwoMajorities).steps())
        .isEmpty();
    assertThat(
            new RestartModel(Rule.PLEDGE_BESIDE_A_REPLACEMENT, limits)
                .find(World::hasTwoMajorities)
                .steps())
        .isPresent();
  }

  /**
   * So no rule lets a member that crashed among two live peers go on with either one. To the member
   * that stays, and to whoever else was cut off with it, the second run is the first.
   */
  @Test
  void withoutAPledgeACrashLooksLikeMemoryThatWasPutBack() {
    RestartModel model =
        new RestartModel(Rule.LAPSING_RECEIPT, new Limits(1, 1, 1, false, false, Copied.MEMORY));
    World first = World.first();
    Predicate<World> looksLikeACrash =
        world ->
            world.at(0).isRestarted
                && world.at(0).disk.equals(first.at(0).disk)
                && world.at(0).memory.equals(first.at(0).memory)
                && world.at(2).equals(first.at(2));

    assertThat(model.find(looksLikeACrash.and(world -> world.written == 0)).steps()).isPresent();
    assertThat(model.find(looksLikeACrash.and(world -> !world.committed.equals(Log.EMPTY))).steps())
        .isPresent();
  }

  /** The first computer's memory cannot know what the node has promised on the second. */
  @Test
  void aNodeThatReturnsFromAnotherComputerWithAnOldDiskFormsNoSecondMajority() {
    assertThat(findTwoMajorities(Rule.PLEDGE).steps()).isEmpty();
    assertThat(findTwoMajorities(Rule.MARK_AND_RECEIPT).steps()).isPresent();
  }

  @Test
  @EnabledIfSystemProperty(named = "crashes", matches = "3", disabledReason = "it takes 20 s")
  void aProofOfAnEarlierStartMustNotSpareTheWait() {
    Limits limits = new Limits(3, 0, 3, true, true, Copied.NOTHING);

    assertThat(
            new RestartModel(Rule.LAPSE_WITHOUT_START_ON_DISK, limits)
                .find(World::hasTwoMajorities)
                .steps())
        .isPresent();
  }

  /** Entries play no part in this, and without them the search is much smaller. */
  private static Outcome findTwoMajorities(Rule rule) {
    return new RestartModel(rule, new Limits(2, 0, 2, true, true, Copied.NOTHING))
        .find(World::hasTwoMajorities);
  }

  /** No process restarts in these runs, so it does not matter what a restart must prove. */
  @ParameterizedTest
  @EnumSource(names = {"NEVER", "PLEDGE"})
  void aProcessThatIsResumedFromASnapshotLosesACommitUnderAnyRuleForRestarts(Rule rule) {
    assertThat(findLoss(rule, new Limits(2, 2, 0, false, false, Copied.MEMORY_AND_PROCESS)).steps())
        .isPresent();
  }

  /**
   * Two members that have only stood still must go on without the third. They are bit for bit the
   * same as two of which one went back, after it had saved an entry with the third.
   */
  @Test
  void aResumedSnapshotBesideALaggingMemberLooksLikeAPause() {
    World first = World.first();
    Predicate<World> looksUntouched =
        world -> world.at(0).equals(first.at(0)) && world.at(2).equals(first.at(2));
    RestartModel model =
        new RestartModel(Rule.NEVER, new Limits(1, 1, 0, false, false, Copied.MEMORY_AND_PROCESS));

    assertThat(model.find(looksUntouched.and(world -> !world.committed.equals(Log.EMPTY))).steps())
        .contains(
            List.of(
                "take a snapshot of 0",
                "0 appends",
                "1 follows 0",
                "0 is resumed from its snapshot"));
  }

  @ParameterizedTest
  @EnumSource(names = {"MARK_ALONE", "RECEIPT_ALONE", "RECEIPT_OUTLASTS_ITS_GIVER"})
  void everyPartOfThatRuleIsNeeded(Rule weaker) {
    assertThat(findLoss(weaker, LIMITS).steps()).isPresent();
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
    RestartModel model =
        new RestartModel(Rule.NEVER, new Limits(1, 1, 2, false, false, Copied.NOTHING));

    assertThat(model.find(looksUntouched.and(world -> world.written == 0)).steps()).isPresent();
    assertThat(model.find(looksUntouched.and(world -> !world.committed.equals(Log.EMPTY))).steps())
        .isPresent();
  }
}
