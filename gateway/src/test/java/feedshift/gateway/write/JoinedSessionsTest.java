package feedshift.gateway.write;

import static feedshift.gateway.Fixtures.checkin;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcState;
import feedshift.core.api.Eras;
import feedshift.core.config.Dc;
import feedshift.core.feed.FeedKey;
import feedshift.gateway.Fixtures;
import feedshift.gateway.SimulatedGateway;
import feedshift.gateway.SimulatedGateway.Reply;
import feedshift.gateway.node.Session;
import feedshift.gateway.token.Coverage;
import feedshift.gateway.token.Cursor;
import feedshift.gateway.token.EraStamps;
import feedshift.gateway.token.TokenFormat;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Sessions that are joined in one header, and a batcher's chains of them. */
class JoinedSessionsTest {
  private static final long EAST_LINEAGE = 5L << 32;
  private static final long WEST_LINEAGE = 6L << 32;

  private final SimulatedGateway api =
      SimulatedGateway.besideAWest(1, cluster -> cluster.state = state(1, List.of()));

  @Test
  void aReadNeedsAllThatIsJoined() {
    String here = sessionOf(api.write(checkin(1, 1)));
    api.cluster.show();
    api.headers.put("feedshift-session", here + "." + unmirroredWrite());
    Reply refused = api.get("/v1/users/1/posts");
    assertThat(refused.status()).isNotEqualTo(200);
    assertThat(refused.json().path("field").asString()).isEqualTo(Session.HEADER);

    api.headers.remove("feedshift-session");
    String other = sessionOf(api.write(checkin(2, 2)));
    api.headers.put("feedshift-session", here + "." + other);
    Reply read = api.getBeforeCut("/v1/users/2/posts");
    assertThat(read.ids()).containsExactly("2");
    assertThat(sessionOf(read)).doesNotContain(".");
  }

  /** A refresh's {@code next} holds the session of its page, which may be in two parts. */
  @Test
  void soDoesAPageWhoseCursorHoldsJoinedSessions() {
    String here = sessionOf(api.write(checkin(1, 1)));
    api.cluster.show();
    FeedKey place = new FeedKey(Fixtures.TIME + 9, 0, 0);
    UnaryOperator<String> pageAfter =
        other ->
            "/v1/users/1/posts?cursor="
                + new Cursor(place, new Coverage(place), here + "." + other).encode();

    assertThat(api.get(pageAfter.apply(here)).ids()).containsExactly("1");
    assertThat(api.get(pageAfter.apply(unmirroredWrite())).status()).isEqualTo(503);
  }

  /** These are the marks of the actors 0, 51, 2^63 - 1 and 2^62, as both clients write them. */
  @Test
  void aBatchersMarkAddsNothingAndTakesNothingAway() {
    long id = 0;
    for (String mark :
        List.of("AQIAAAAYOgTC", "AQJmAADCt5Q1", "AQKBgICAEAAAprBmEA", "AQL___________8BAACWb8Jp")) {
      api.headers.remove("feedshift-session");
      api.headers.put("feedshift-session", sessionOf(api.write(checkin(++id, id))) + "." + mark);
      Reply read = api.getBeforeCut("/v1/users/" + id + "/posts");
      assertThat(read.ids()).containsExactly("" + id);
      assertThat(sessionOf(read)).doesNotContain(".");
      api.headers.put("feedshift-session", unmirroredWrite() + "." + mark);
      assertThat(api.get("/v1/users/1/posts").status()).isEqualTo(503);
    }
  }

  @Test
  void aWriteContinuesOnlyItsOwnSidesChain() {
    api.headers.put(
        "feedshift-chains", unmirroredWrite() + "," + sessionOf(api.write(checkin(1, 1))));
    api.cluster.show();
    Reply saved = api.write(checkin(2, 2));
    assertThat(saved.headers()).containsEntry(Chains.HEADER, "open,continued");
    api.keepSessionOf(saved);
    assertThat(api.getBeforeCut("/v1/users/2/posts").ids()).containsExactly("2");
  }

  @Test
  void aWriteContinuesAllItsSidesChains() {
    String first = sessionOf(api.write(checkin(1, 1)));
    api.headers.put("feedshift-chains", first + "," + sessionOf(api.write(checkin(2, 2))));
    assertThat(api.write(checkin(3, 3)).headers())
        .containsEntry(Chains.HEADER, "continued,continued");
  }

  @Test
  void tooManyChainsAreNotCalledLost() {
    api.headers.put("feedshift-chains", (unmirroredWrite() + ",").repeat(9) + unmirroredWrite());
    assertThat(api.write(checkin(1, 1)).headers().get(Chains.HEADER)).doesNotContain("lost");
  }

  @Test
  void aChainsTokenIncludesItsEarlierWrites() {
    api.headers.put("feedshift-chains", sessionOf(api.write(checkin(1, 1))));
    api.keepSessionOf(api.write(checkin(2, 2)));
    assertThat(api.getBeforeCut("/v1/users/1/posts?viewer=2").ids()).containsExactly("1");
  }

  @Test
  void aChainWithALossSpoilsNoNewToken() {
    String lost = sessionOf(api.write(checkin(1, 1)));
    api.cluster.state = state(2, List.of(new DcState.Refill(Dc.EAST, new long[] {0, 0})));
    api.world.runFor(Duration.ofSeconds(1));
    api.headers.put("feedshift-chains", lost + ",garbage");
    Reply saved = api.write(checkin(2, 2));
    assertThat(saved.headers()).containsEntry(Chains.HEADER, "lost,lost");
    assertThat(saved.headers()).containsEntry(Chains.SUCCEEDS_HEADER, "0");
    api.cluster.show();
    api.keepSessionOf(saved);
    assertThat(api.get("/v1/users/2/posts").ids()).containsExactly("2");
    api.headers.put("feedshift-session", sessionOf(saved) + "." + lost);
    assertThat(api.get("/v1/users/2/posts").status()).isEqualTo(409);
  }

  @Test
  void aChainThatAwaitsAnAbandonedSideIsLost() {
    String own = sessionOf(api.write(checkin(1, 1)));
    api.cluster.state =
        new DcState(
            2,
            EAST_LINEAGE,
            DcState.Phase.SERVING,
            "",
            DcState.abandoned(WEST_LINEAGE),
            true,
            List.of());
    api.world.runFor(Duration.ofSeconds(1));
    api.headers.put("feedshift-chains", unmirroredWrite() + "," + own);
    assertThat(api.write(checkin(2, 2)).headers()).containsEntry(Chains.HEADER, "lost,continued");
  }

  @Test
  void aChainIsNotContinuedUntilItIsKnownWhatARestartKept() {
    Eras eras = new Eras(List.of(era(100, Eras.Era.ALL)));
    announce(2, eras);
    api.headers.put("feedshift-chains", sessionOf(api.write(checkin(1, 1))));
    announce(3, eras.with(era(200, Eras.Era.UNKNOWN)));
    Reply saved = api.write(checkin(2, 2));
    assertThat(saved.headers()).containsEntry(Chains.HEADER, "open");
    assertThat(sessionOf(saved)).doesNotContain(".");

    announce(4, eras.with(era(200, Eras.Era.ALL)));
    assertThat(api.write(checkin(2, 3)).headers()).containsEntry(Chains.HEADER, "continued");
  }

  @Test
  void aChainOfAGatewayThatHadNotHeardFromControlIsContinuedOnlyByItsSide() {
    api.headers.put("feedshift-chains", withoutIssuer(Dc.WEST) + "," + withoutIssuer(Dc.EAST));
    assertThat(api.write(checkin(2, 2)).headers()).containsEntry(Chains.HEADER, "open,continued");
  }

  private static String withoutIssuer(Dc home) {
    EraStamps stamps = new EraStamps();
    stamps.set(home, EraStamps.stamp(home, 100));
    return TokenFormat.SESSION.seal(
        3,
        out -> {
          out.putSignedVarLong(0).putByte(0);
          stamps.write(3, out);
          out.putVarLong(4);
          for (int stream = 0; stream < 4; stream++) {
            out.putVarLong(stream == Fixtures.LAYOUT.stream(home, 0) ? 1 : 0);
          }
        });
  }

  private static Eras.Era era(long id, long kept) {
    return new Eras.Era(id, new long[] {kept, kept, kept, kept});
  }

  private void announce(long version, Eras eras) {
    api.cluster.state =
        new DcState(
            version,
            EAST_LINEAGE,
            DcState.Phase.SERVING,
            "",
            WEST_LINEAGE,
            true,
            List.of(),
            null,
            eras,
            null);
    api.world.runFor(Duration.ofSeconds(1));
  }

  private static DcState state(long version, List<DcState.Refill> refills) {
    return new DcState(
        version, EAST_LINEAGE, DcState.Phase.SERVING, "", WEST_LINEAGE, true, refills);
  }

  private static String unmirroredWrite() {
    return TokenFormat.SESSION.seal(
        2,
        out -> {
          out.putSignedVarLong(Session.issuer(Dc.WEST, WEST_LINEAGE) << Integer.SIZE);
          out.putByte(0).putVarLong(4).putVarLong(0).putVarLong(0).putVarLong(1).putVarLong(1);
        });
  }

  private static String sessionOf(Reply reply) {
    return reply.headers().get(Session.HEADER);
  }
}
