package feedshift.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batcher's token includes its actor's earlier writes, and depends on no other side else. */
@Timeout(60)
class BatcherTokensTest {
  @Test
  void aTokenIncludesItsOwnActorsWritesOnTheOtherSide() throws Exception {
    try (var gateway = new ScriptedGateway();
        Batcher batcher = client(gateway).batcher()) {
      assertThat(textAfterSave(batcher, 1)).isEqualTo("after-1");
      assertThat(textAfterSave(batcher, 2)).isEqualTo("after-2");
      gateway.chainFates = "open";
      assertThat(textAfterSave(batcher, 1)).isEqualTo("after-3.after-1");
      gateway.chainFates = "open,continued";
      assertThat(textAfterSave(batcher, 3)).isEqualTo("after-4");
      assertThat(textAfterSave(batcher, 1)).isEqualTo("after-5.after-1");
      gateway.chainFates = "continued,open";
      assertThat(textAfterSave(batcher, 3)).isEqualTo("after-6.after-4");
      assertThat(gateway.seen.get(5).chains()).isEqualTo("after-2,after-5");
    }
  }

  @Test
  void chainsThatAreContinuedTogetherBecomeOne() throws Exception {
    try (var gateway = new ScriptedGateway();
        Batcher batcher = client(gateway).batcher()) {
      save(batcher, 1);
      gateway.chainFates = "open";
      save(batcher, 2);
      gateway.chainFates = "continued,continued";
      assertThat(textAfterSave(batcher, 1)).isEqualTo("after-3");
      gateway.chainFates = "open";
      assertThat(textAfterSave(batcher, 2)).isEqualTo("after-4.after-3");
      assertThat(gateway.seen.get(3).chains()).isEqualTo("after-3");
    }
  }

  @Test
  void anAnswerThatLacksTheChainsGivesNoToken() throws Exception {
    try (var gateway = new ScriptedGateway();
        Batcher batcher = client(gateway).batcher()) {
      gateway.chainFates = null;
      assertThat(textAfterSave(batcher, 1)).isEqualTo("after-1");
      assertThatThrownBy(() -> save(batcher, 1))
          .hasCauseInstanceOf(FeedshiftException.class)
          .hasMessageContaining("Feedshift-Chains");
    }
  }

  @Test
  void aLossIsInTheActorsTokensUntilAReadHasReportedIt() throws Exception {
    try (var gateway = new ScriptedGateway(200, 200, 200, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        save(batcher, 1);
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1)).isEqualTo("after-2.after-1");
        gateway.chainFates = "continued";
        String token = save(batcher, 1);
        assertThat(text(token)).isEqualTo("after-3.after-1");
        assertThatThrownBy(() -> client.resume(token).rating(7))
            .isInstanceOf(RefusedException.class);
        assertThat(textAfterSave(batcher, 1)).isEqualTo("after-5");
        assertThat(gateway.seen.get(4).chains()).isEqualTo("after-3");
      }
    }
  }

  @Test
  void aReadWithTheTokenFromBeforeTheLossEndsItToo() throws Exception {
    try (var gateway = new ScriptedGateway(200, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        String token = save(batcher, 1);
        assertThatThrownBy(() -> client.resume(token).rating(7))
            .isInstanceOf(RefusedException.class);
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1)).isEqualTo("after-3");
      }
    }
  }

  @Test
  void oneUsersReadEndsNoLossOfOthersWithTheSameToken() throws Exception {
    try (var gateway = new ScriptedGateway(200, 200, 409, 409, 409)) {
      Feedshift client = client(gateway);
      Map<Long, String> tokens = new HashMap<>();
      try (Batcher batcher = client.batcher()) {
        saveTogether(batcher, tokens, 4);
        String shared = tokens.get(1L);
        assertThat(tokens.values()).map(BatcherTokensTest::text).containsOnly(text(shared));
        for (ThrowingCallable read :
            List.<ThrowingCallable>of(
                () -> client.resume(shared).homeFeed(1).page(null),
                () -> client.resume(shared).viewer(2).rating(7),
                () -> client.resume(shared).posts(3).page(null))) {
          assertThatThrownBy(read).isInstanceOf(RefusedException.class);
        }
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1)).doesNotContain(text(shared));
        gateway.chainFates = "continued";
        assertThat(textAfterSave(batcher, 2)).doesNotContain(text(shared));
        assertThat(textAfterSave(batcher, 3)).endsWith(text(shared));
        assertThat(textAfterSave(batcher, 4)).endsWith(text(shared));
      }
    }
  }

  @Test
  void aFriendsRefusalEndsOnlyTheFriendsLoss() throws Exception {
    try (var gateway = new ScriptedGateway(200, 200, 409, 409, 409)) {
      Feedshift client = client(gateway);
      Map<Long, String> tokens = new HashMap<>();
      try (Batcher batcher = client.batcher()) {
        saveTogether(batcher, tokens, 4);
        String shared = tokens.get(1L);
        assertRefused(() -> client.resume(shared).homeFeed(2).page(null));
        client.noteLossHeard(1, shared);
        assertRefused(() -> client.resume(shared).follows(3, 1));
        assertRefused(() -> client.resume(shared).following(4).page(null));
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1)).doesNotContain(text(shared));
        gateway.chainFates = "continued";
        for (long friend = 2; friend <= 4; friend++) {
          assertThat(textAfterSave(batcher, friend)).endsWith(text(shared));
        }
      }
    }
  }

  @Test
  void aNoteLeavesWhatAnotherUserHeardFromTheirOwnHomeFeed() throws Exception {
    boolean isOwed =
        isUser2OwedAfter(
            2,
            (client, tokenOf) -> {
              assertRefused(() -> client.resume(tokenOf.apply(2)).homeFeed(2).page(null));
              assertRefused(() -> client.resume(tokenOf.apply(1)).rating(7));
              client.noteLossHeard(1, tokenOf.apply(1));
            });
    assertThat(isOwed).isFalse();
  }

  /** Only the marks in the tokens tell these calls from those of the test above. */
  @Test
  void aNoteMayReportAnEarlierReadOfAFriendsHomeFeed() throws Exception {
    boolean isOwed =
        isUser2OwedAfter(
            2,
            (client, tokenOf) -> {
              assertRefused(() -> client.resume(tokenOf.apply(1)).homeFeed(2).page(null));
              assertRefused(() -> client.resume(tokenOf.apply(3)).rating(7));
              client.noteLossHeard(1, tokenOf.apply(1));
            });
    assertThat(isOwed).isTrue();
  }

  @Test
  void aFriendsReadOfAHomeFeedHidesNoLossBeforeItsNote() throws Exception {
    boolean isOwed =
        isUser2OwedAfter(
            1,
            (client, tokenOf) -> {
              Session friend = client.resume(tokenOf.apply(1));
              assertRefused(() -> friend.homeFeed(2).page(null));
            });
    assertThat(isOwed).isTrue();
  }

  @Test
  void usersAreToldApartAfterAReadHasGivenThemOneText() throws Exception {
    try (var gateway = new ScriptedGateway(200, 200, 404, 404, 404, 409, 409, 409)) {
      Feedshift client = client(gateway);
      Map<Long, String> tokens = new HashMap<>();
      try (Batcher batcher = client.batcher()) {
        saveTogether(batcher, tokens, 3);
        gateway.session = "same-cut";
        tokens.replaceAll((user, token) -> {
          Session session = client.resume(token).viewer(user);
          assertThat(session.post(new PostId(5, 5))).isEmpty();
          return session.token();
        });
        gateway.session = null;
        LongFunction<String> tokenOf = user -> requireNonNull(tokens.get(user));
        assertRefused(() -> client.resume(tokenOf.apply(3)).homeFeed(3).page(null));
        assertRefused(() -> client.resume(tokenOf.apply(1)).rating(7));
        client.noteLossHeard(1, tokenOf.apply(1));
        assertRefused(() -> client.resume(tokenOf.apply(1)).homeFeed(2).page(null));
        assertThat(gateway.seen.get(7).session()).isEqualTo("same-cut");
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1)).doesNotContain(".");
        gateway.chainFates = "continued";
        assertThat(textAfterSave(batcher, 2)).endsWith(".after-2");
        assertThat(textAfterSave(batcher, 3)).doesNotContain(".");
      }
    }
  }

  /** The gateway's JoinedSessionsTest and the TypeScript client's tests have the same marks. */
  @Test
  void aMarkNamesAnyActorAndADamagedOneIsLeftToTheGateway() {
    Map.of(
            0L,
            "AQIAAAAYOgTC",
            51L,
            "AQJmAADCt5Q1",
            Long.MAX_VALUE,
            "AQKBgICAEAAAprBmEA",
            1L << 62,
            "AQL___________8BAACWb8Jp")
        .forEach((actor, mark) -> {
          HeldToken token = new HeldToken("a.b", actor);
          assertThat(token).hasToString("a.b." + mark);
          assertThat(HeldToken.parse("a.b." + mark)).isEqualTo(token);
          for (String other : List.of(mark, "." + mark, "a." + mark + "A", "a.", "a.%", "")) {
            assertThat(HeldToken.parse(other))
                .isEqualTo(new HeldToken(other, RefusedTokens.ANYONE));
          }
        });
  }

  /** Users 1 to 3 lose one request. Says whether user 2's next token still reports that. */
  private static boolean isUser2OwedAfter(
      int refusedReads, BiConsumer<Feedshift, LongFunction<String>> calls) throws Exception {
    Integer[] statuses = new Integer[2 + refusedReads];
    Arrays.setAll(statuses, request -> request < 2 ? 200 : 409);
    try (var gateway = new ScriptedGateway(statuses)) {
      Feedshift client = client(gateway);
      Map<Long, String> tokens = new HashMap<>();
      LongFunction<String> tokenOf = user -> requireNonNull(tokens.get(user));
      try (Batcher batcher = client.batcher()) {
        saveTogether(batcher, tokens, 3);
        calls.accept(client, tokenOf);
        gateway.chainFates = "lost";
        return textAfterSave(batcher, 2).contains(".");
      }
    }
  }

  @Test
  void aRefusalOfABorrowedTokenDoesNotEndItsOwnersLoss() throws Exception {
    try (var gateway = new ScriptedGateway(200, 409, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        String token = save(batcher, 1);
        assertRefused(() -> client.resume(token).rating(7));
        client.noteLossHeard(2, token);
        assertRefused(() -> client.resume(token).viewer(3).rating(7));
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1)).endsWith(text(token));
      }
    }
  }

  @Test
  void aRefusalCountsAfterOtherCallsHaveRenewedTheToken() throws Exception {
    try (var gateway = new ScriptedGateway(200, 404, 200, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        Session session = client.resume(save(batcher, 1));
        assertThat(session.post(new PostId(5, 5))).isEmpty();
        session.viewer(1).save(Event.of(1, 2, Instant.EPOCH).follow(8));
        assertRefused(() -> client.resume(session.token()).homeFeed(1).page(null));
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1)).isEqualTo("after-5");
      }
    }
  }

  @Test
  void aRefusalOfAnotherSessionOrOfAnUnknownReaderEndsNothing() throws Exception {
    try (var gateway = new ScriptedGateway(200, 404, 409, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        Session session = client.resume(save(batcher, 1));
        assertThat(session.post(new PostId(5, 5))).isEmpty();
        assertRefused(() -> client.resume(session.token()).rating(7));
        assertRefused(() -> client.resume("another").viewer(1).rating(7));
        client.noteLossHeard(1, "stale");
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1)).isEqualTo("after-5.after-1");
      }
    }
  }

  private static void assertRefused(ThrowingCallable read) {
    assertThatThrownBy(read).isInstanceOf(RefusedException.class);
  }

  /** The batcher's thread waits for its lock, so all that is added under it shares a request. */
  private static void saveTogether(Batcher batcher, Map<Long, String> tokens, int actors)
      throws Exception {
    save(batcher, 100);
    Map<Long, Future<String>> saved = new HashMap<>();
    synchronized (batcher) {
      for (long actor = 1; actor <= actors; actor++) {
        saved.put(actor, batcher.add(Event.of(actor, 1, Instant.EPOCH).follow(9)));
      }
    }
    for (var each : saved.entrySet()) {
      tokens.put(each.getKey(), each.getValue().get());
    }
  }

  @Test
  void aLossOutlastsAnyNumberOfLaterOnes() throws Exception {
    try (var gateway = new ScriptedGateway();
        Batcher batcher = client(gateway).batcher()) {
      save(batcher, 1);
      gateway.chainFates = "lost";
      for (int actor = 2; actor <= 20; actor++) {
        assertThat(textAfterSave(batcher, actor)).doesNotContain(".");
      }
      gateway.chainFates = "continued";
      for (int actor = 1; actor < 20; actor++) {
        assertThat(textAfterSave(batcher, actor)).matches("after-\\d+\\.after-1?\\d");
      }
      assertThat(textAfterSave(batcher, 99)).doesNotContain(".");
    }
  }

  @Test
  void aRefusalForOneLossDoesNotEndALaterOne() throws Exception {
    try (var gateway = new ScriptedGateway(200, 200, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        save(batcher, 1);
        gateway.chainFates = "lost";
        String token = save(batcher, 1);
        assertThatThrownBy(() -> client.resume(token).rating(7))
            .isInstanceOf(RefusedException.class);
        assertThat(textAfterSave(batcher, 1)).isEqualTo("after-4.after-2");
      }
    }
  }

  @Test
  void anAppCanSayThatALossWasHeardInAnotherProcess() throws Exception {
    try (var gateway = new ScriptedGateway()) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        save(batcher, 1);
        gateway.chainFates = "lost";
        String token = save(batcher, 1);
        gateway.chainFates = "continued";
        client.noteLossHeard(1, token);
        assertThat(textAfterSave(batcher, 1)).isEqualTo("after-3");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "first, first, first, false",
    "first, first, second, true",
    "first, second, second, true",
    "second, second, second, false",
    "'', second, second, true"
  })
  void aNoteFromAnotherProcessCountsForNoLaterRestore(
      String historyAtRead, String historyAtNote, String historyAtWrite, boolean isOwed)
      throws Exception {
    try (var gateway = new ScriptedGateway(200, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        String token = save(batcher, 1);
        gateway.history = historyAtRead;
        String report = lossReport(client(gateway), token);
        gateway.history = historyAtNote;
        client.noteLossHeard(1, report);
        gateway.history = historyAtWrite;
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1).contains(".")).isEqualTo(isOwed);
      }
    }
  }

  @Test
  void aLateNoteIsNotTakenForAFriendsLaterRefusalOfTheSameToken() throws Exception {
    try (var gateway = new ScriptedGateway(200, 409, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        String token = save(batcher, 1);
        String report = lossReport(client(gateway), token);
        gateway.history = "second";
        assertRefused(() -> client.resume(token).viewer(2).rating(7));
        client.noteLossHeard(1, report);
        gateway.chainFates = "lost";
        assertThat(textAfterSave(batcher, 1)).endsWith(text(token));
      }
    }
  }

  @Test
  void aNoteOfAnotherHistoryCostsOneMore409AndNoFurtherOne() throws Exception {
    try (var gateway = new ScriptedGateway(200, 409, 200, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        client.noteLossHeard(1, lossReport(client(gateway), save(batcher, 1)));
        gateway.history = "second";
        gateway.chainFates = "lost";
        String token = save(batcher, 1);
        assertThat(text(token)).contains(".");
        gateway.history = "after a restart";
        gateway.chainFates = "continued";
        client.noteLossHeard(1, lossReport(client(gateway), token));
        assertThat(textAfterSave(batcher, 1)).doesNotContain(".");
      }
    }
  }

  private static String lossReport(Feedshift reader, String token) {
    return catchThrowableOfType(RefusedException.class, () -> reader.resume(token).rating(7))
        .lossReport();
  }

  @Test
  void aForgottenActorGetsALaterToken() {
    Chain chain = new Chain();
    for (int actor = 0; actor < Chain.MOST_ACTORS + 2; actor++) {
      chain.add(actor, "after-" + actor, new Given("", false, false, false, 0));
    }
    assertThat(chain.tokenOf(0)).isEqualTo("after-1");
    assertThat(chain.tokenOf(2)).isEqualTo("after-2");
  }

  private static String save(Batcher batcher, long actor) throws Exception {
    return batcher.add(Event.of(actor, 1, Instant.EPOCH).follow(9)).get();
  }

  private static String textAfterSave(Batcher batcher, long actor) throws Exception {
    HeldToken token = HeldToken.parse(save(batcher, actor));
    assertThat(token.holder()).isEqualTo(actor);
    return token.text();
  }

  private static String text(String token) {
    return HeldToken.parse(token).text();
  }

  private static Feedshift client(ScriptedGateway gateway) {
    return Feedshift.builder(List.of(gateway.url()), "token").build();
  }
}
