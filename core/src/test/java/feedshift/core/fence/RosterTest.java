package feedshift.core.fence;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Machines;
import feedshift.core.config.Revocations;
import feedshift.core.config.Role;
import feedshift.core.config.Token;
import feedshift.runtime.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterTest {
  private static final Token ANN = Token.of("ann", Token.Scope.ADMIN, "ann's text");
  private static final ClusterConfig PLAIN = at("a", 0);
  private static final ClusterConfig WITH_ANN = PLAIN.withTokenHashes(List.of(ANN));

  @Test
  void aReplacedMachineStaysOutUnderAnyGeneration() {
    Roster roster = after(PLAIN, at("b", 1).withGeneration(1));

    assertThat(roster.whyOlder(PLAIN)).contains("its generation is 0");
    assertThat(roster.whyOlder(PLAIN.withGeneration(5))).contains("a machine that was replaced");
    assertThat(roster.whyOlder(at("a", 2).withGeneration(2))).isNull();
  }

  @Test
  void aMistypedAddressCanBePutRight() {
    assertThat(after(PLAIN, at("typo", 0)).whyOlder(PLAIN)).isNull();
  }

  @Test
  void aHandEditEndsTheOldMachineOnceTheNewOneIsMet() {
    Roster roster = after(PLAIN, at("b", 0)).meeting(0, machine("b", 0));

    assertThat(roster.whyOlder(PLAIN)).contains("a machine that was replaced");
  }

  @Test
  void onlyTheNewerFolderMovesANodeBack() {
    Roster moved = after(PLAIN, at("b", 0)).meeting(0, machine("b", 0));
    Roster leftBehind = after(PLAIN).with(moved.revocations());
    Roster replaced = after(PLAIN, at("b", 1));

    assertThat(moved.isMovingBack(0, machine("a", 0))).isTrue();
    assertThat(leftBehind.isMovingBack(0, machine("a", 0))).isFalse();
    assertThat(replaced.isMovingBack(0, machine("a", 0))).isFalse();
    Revocations back = moved.revocations().withMachine(0, machine("a", 0), false);
    assertThat(moved.revocations().mergedWith(back).hasMachine(0, machine("a", 0))).isFalse();
    assertThat(back.mergedWith(moved.revocations()).hasMachine(0, machine("a", 0))).isFalse();
  }

  @Test
  void aRemovedTokenStaysOutAndOthersLearnOfIt() {
    Roster roster = after(WITH_ANN, PLAIN.asEditOf(WITH_ANN));

    assertThat(roster.following(WITH_ANN).inForce().hasToken(ANN)).isTrue();
    assertThat(roster.whyOlder(WITH_ANN.withGeneration(5))).contains("the token ann");
    assertThat(after(WITH_ANN).with(roster.revocations()).inForce().hasToken(ANN)).isTrue();
    Token renamed = new Token("ann2", ANN.scope(), ANN.sha256());
    assertThat(roster.whyOlder(PLAIN.withGeneration(1).withTokenHashes(List.of(renamed)))).isNull();
  }

  @Test
  void aRefusedFileEndsNoTokenAtAStart() {
    ClusterConfig rotated =
        PLAIN.withTokens(new ClusterConfig.Tokens("new app", "new admin"), null).asEditOf(PLAIN);
    Roster roster = after(PLAIN, rotated, PLAIN.withGeneration(9));

    assertThat(Token.acceptedBy(rotated)).noneMatch(roster.inForce()::hasToken);
    assertThat(roster.whyOlder(rotated)).isNull();
  }

  @Test
  void anotherLineOfEditsEndsNoTokenElsewhere() {
    Roster roster = after(WITH_ANN.withGeneration(1), PLAIN.withGeneration(2));

    assertThat(roster.revocations().tokens()).isEmpty();
    assertThat(roster.following(WITH_ANN.withGeneration(3)).inForce().tokens()).isEmpty();
  }

  @Test
  void anOlderFileEndsNoNewerToken() {
    assertThat(after(WITH_ANN.withGeneration(1), PLAIN).inForce().hasToken(ANN)).isFalse();
  }

  @Test
  void aTokenThatOnlyThisNodeHasDroppedStaysOutUnlessTheGenerationIsRaisedWithIt() {
    Roster roster = after(WITH_ANN, PLAIN);

    assertThat(roster.whyOlder(WITH_ANN)).contains("the token ann");
    assertThat(roster.following(WITH_ANN).inForce().hasToken(ANN)).isTrue();
    assertThat(roster.revocations().hasToken(ANN)).isFalse();
    assertThat(roster.whyOlder(WITH_ANN.withGeneration(1))).isNull();
    assertThat(roster.following(PLAIN.withGeneration(1)).inForce().hasToken(ANN)).isTrue();
  }

  @Test
  void aRotationEndsTheOldTokensOnlyWhenTheyAreRetired() {
    var fresh = new ClusterConfig.Tokens("new app", "new admin");
    Token first = Token.of(Token.APP, Token.Scope.APP, PLAIN.appToken());
    ClusterConfig both = PLAIN.withTokens(fresh, PLAIN.tokens()).asEditOf(PLAIN);
    Roster rotated = after(PLAIN, both);

    assertThat(rotated.inForce().tokens()).isEmpty();
    assertThat(
            rotated
                .following(PLAIN.withTokens(fresh, null).asEditOf(both))
                .inForce()
                .hasToken(first))
        .isTrue();
  }

  /** Each step goes through the stored form, as after a restart. */
  private static Roster after(ClusterConfig... files) {
    Codec<Roster> codec = Codec.of(Roster.class);
    Roster roster = Roster.empty("");
    for (ClusterConfig file : files) {
      roster = codec.decode(codec.encode(roster.following(file)));
    }
    return roster;
  }

  private static long machine(String host, int incarnation) {
    return Machines.idOf(at(host, incarnation).nodes().getFirst());
  }

  private static ClusterConfig at(String host, int incarnation) {
    var node =
        ClusterConfig.Node.unplaced("e1", Dc.EAST, List.of(Role.LOG), 1, 64)
            .withAddress(host, 7400, 0, null)
            .withIncarnation(incarnation);
    return new ClusterConfig(2, "app", "admin", "secret", 1, 1, 3, 20, 0, 0, List.of(node));
  }
}
