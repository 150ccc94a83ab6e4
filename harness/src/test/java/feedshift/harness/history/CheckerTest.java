package feedshift.harness.history;

import static feedshift.harness.history.Promise.EXACTLY_ONCE;
import static feedshift.harness.history.Promise.FEED_ORDER;
import static feedshift.harness.history.Promise.FENCED_EPOCHS;
import static feedshift.harness.history.Promise.FRESH_ABROAD;
import static feedshift.harness.history.Promise.FRESH_AT_HOME;
import static feedshift.harness.history.Promise.FULL_PAGES;
import static feedshift.harness.history.Promise.NEVER_BACKWARD;
import static feedshift.harness.history.Promise.NEVER_LOST;
import static feedshift.harness.history.Promise.NEVER_REORDERED;
import static feedshift.harness.history.Promise.ONE_IDENTITY;
import static feedshift.harness.history.Promise.ONE_SNAPSHOT;
import static feedshift.harness.history.Promise.OWN_WRITES;
import static feedshift.harness.history.Promise.READS_SERVED;
import static feedshift.harness.history.Promise.RIGHT_ENTRIES;
import static feedshift.harness.history.Promise.SAME_IN_THE_END;
import static feedshift.harness.history.Promise.SESSION;
import static feedshift.harness.history.Promise.WELL_FORMED;
import static feedshift.harness.history.Promise.WHOLE_EXPORTS;
import static feedshift.harness.history.Promise.WRITES_TAKEN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Plants one violation at a time, and expects exactly its promise to be reported. */
class CheckerTest {
  private static final int EAST = 0;
  private static final int WEST = 1;
  private static final String POSTS = "/v1/users/1/posts";
  private static final String HOME = "/v1/users/2/feed";
  private static final String RATING = "/v1/restaurants/7/rating";
  private static final String COUNTERS = "/v1/users/1/counters";
  private static final long HOUR = 3_600_000;
  private static final Reply NOTHING_NEW = ModelCluster.read(POSTS, List.of(), "s");
  private static final Reply ONE_DUPLICATE = reply(200, "{\"saved\":0,\"duplicates\":1}");

  private static final Event P = new Event(1, 10, 1000, Event.Type.CHECKIN, 7, 0, 0, "p", "");
  private static final Event RIVAL =
      new Event(1, 10, 1000, Event.Type.CHECKIN, 8, 0, 0, "rival", "");
  private static final Event Q = new Event(1, 9, 1000, Event.Type.CHECKIN, 7, 0, 0, "q", "");
  private static final Event OTHERS =
      new Event(3, 10, 1000, Event.Type.REVIEW, 7, 0, 5, "other", "");
  private static final Event DELETE = new Event(1, 11, 2000, Event.Type.DELETE, 1, 10, 0, "", "");
  private static final Event EDIT = new Event(1, 12, 2000, Event.Type.EDIT, 1, 10, 0, "edit", "");
  private static final Event OLDER_EDIT =
      new Event(1, 13, 1500, Event.Type.EDIT, 1, 10, 0, "older", "");
  private static final Event FOLLOW = new Event(2, 1, 500, Event.Type.FOLLOW, 1, 0, 0, "", "");
  private static final Event UNFOLLOW = new Event(2, 2, 500, Event.Type.UNFOLLOW, 1, 0, 0, "", "");
  private static final Event LIKE = new Event(2, 3, 500, Event.Type.LIKE, 1, 10, 0, "", "");

  private final List<Exchange> exchanges = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private long now;

  @Test
  void aLostEvent() {
    save(EAST, P);
    finalRead(EAST, COUNTERS);
    finalRead(WEST, COUNTERS);
    expect(NEVER_LOST);
  }

  @Test
  void aRetryCountedTwice() {
    add(write(EAST, P), Reply.none("lost"));
    save(WEST, P);
    read(EAST, COUNTERS, P, P);
    expect(EXACTLY_ONCE);
  }

  @Test
  void aRetrySavedAgain() {
    save(EAST, P);
    save(EAST, P);
    expect(EXACTLY_ONCE);
  }

  @Test
  void aRefusedEventThatCounts() {
    add(write(EAST, P, new Event(2, 5, 1, Event.Type.DELETE, 1, 10, 0, "", "")), reply(400, "{}"));
    read(EAST, COUNTERS, P);
    expect(EXACTLY_ONCE);
  }

  @Test
  void anUnansweredWriteMayCountOrNot() {
    add(write(EAST, P), Reply.none("lost"));
    pass(60);
    read(EAST, POSTS);
    read(EAST, POSTS, P);
    expect();
  }

  @Test
  void otherContentAccepted() {
    save(EAST, P);
    save(EAST, RIVAL);
    expect(ONE_IDENTITY);
  }

  @Test
  void aConflictWithNothing() {
    add(write(EAST, P), reply(409, "{\"conflicts\":[0]}"));
    expect(ONE_IDENTITY);
  }

  @Test
  void aPostTwice() {
    save(EAST, P, Q);
    ObjectNode page = (ObjectNode) ModelCluster.read(POSTS, List.of(P), "s").json();
    page.withArrayProperty("entries").add(page.get("entries").get(0));
    add(Call.get(EAST, POSTS), reply(200, page.toString()));
    expect(FEED_ORDER, RIGHT_ENTRIES);
  }

  @Test
  void idsComparedAsText() {
    save(EAST, P, Q);
    ObjectNode page = (ObjectNode) ModelCluster.read(POSTS, List.of(P, Q), "s").json();
    page.withArrayProperty("entries").add(page.withArrayProperty("entries").remove(0));
    add(Call.get(EAST, POSTS), reply(200, page.toString()));
    expect(FEED_ORDER);
  }

  @Test
  void aPostThatWasNeverSent() {
    read(EAST, POSTS, P);
    expect(RIGHT_ENTRIES);
  }

  @Test
  void aResurrectedPost() {
    save(EAST, P);
    save(EAST, DELETE);
    read(EAST, P.post().path(), P, DELETE);
    read(EAST, POSTS, P);
    expect(RIGHT_ENTRIES, NEVER_BACKWARD);
  }

  @Test
  void aBlinkingEntry() {
    save(EAST, P, FOLLOW);
    read(EAST, POSTS, P);
    read(EAST, HOME, FOLLOW);
    expect(RIGHT_ENTRIES, NEVER_BACKWARD);
  }

  @Test
  void anOlderEditOverANewerOne() {
    save(EAST, P, EDIT, OLDER_EDIT);
    read(EAST, POSTS, P, EDIT);
    read(EAST, POSTS, P, OLDER_EDIT);
    expect(RIGHT_ENTRIES, NEVER_BACKWARD);
  }

  @Test
  void aShortPage() {
    save(EAST, P, Q);
    add(
        Call.get(EAST, POSTS + "?limit=2"),
        ModelCluster.read(POSTS + "?limit=1", List.of(P, Q), "s"));
    expect(FULL_PAGES);
  }

  @Test
  void aCursorAtTheEnd() {
    save(EAST, P);
    add(
        Call.get(EAST, POSTS + "?limit=1"),
        reply(200, ModelCluster.read(POSTS, List.of(P), "s").body().replace("null", "\"c\"")));
    expect(FULL_PAGES);
  }

  @Test
  void anOwnUnfollowIgnored() {
    save(EAST, P, FOLLOW);
    save(EAST, UNFOLLOW);
    read(EAST, HOME, P, FOLLOW);
    expect(OWN_WRITES);
  }

  @Test
  void anOwnMuteIgnored() {
    save(EAST, P, FOLLOW);
    save(EAST, new Event(2, 4, 500, Event.Type.MUTE, 1, 0, 0, "", ""));
    read(EAST, POSTS + "?viewer=2", P);
    read(EAST, HOME, FOLLOW);
    expect();
    read(EAST, HOME, P, FOLLOW);
    expect(OWN_WRITES);
  }

  @Test
  void aBlockByTheAuthorIgnored() {
    save(EAST, P, new Event(1, 4, 500, Event.Type.BLOCK, 2, 0, 0, "", ""));
    pass(60);
    read(EAST, POSTS + "?viewer=2");
    read(EAST, POSTS + "?viewer=3", P);
    expect();
    read(EAST, POSTS + "?viewer=2", P);
    expect(FRESH_AT_HOME);
  }

  @Test
  void aHiddenPostShownAndAnUnhiddenOneRefused() {
    save(EAST, P, new Event(1, 4, 500, Event.Type.HIDE, 1, 10, 0, "", "", 9));
    read(EAST, POSTS + "?viewer=1");
    add(Call.get(EAST, P.post().path() + "?viewer=1"), reply(451, "{}"));
    expect();
    read(EAST, POSTS + "?viewer=1", P);
    expect(OWN_WRITES);
    exchanges.removeLast();
    save(EAST, new Event(1, 5, 500, Event.Type.UNHIDE, 1, 10, 0, "", ""));
    add(Call.get(EAST, P.post().path() + "?viewer=1"), reply(451, "{}"));
    expect(OWN_WRITES);
  }

  @Test
  void aClosedAccountsPostOrFollowOrLikeShown() {
    String likers = P.post().path() + "/likers?viewer=2";
    String follows = "/v1/users/2/follows/1";
    save(
        EAST,
        P,
        new Event(2, 3, 500, Event.Type.FOLLOW, 1, 0, 0, "", ""),
        new Event(2, 4, 500, Event.Type.LIKE, 1, 10, 0, "", ""),
        new Event(2, 5, 400, Event.Type.CLOSE, 0, 0, 0, "", ""));
    add(Call.get(EAST, likers), reply(200, "{\"items\":[],\"next\":null}"));
    add(Call.get(EAST, follows), reply(200, "{\"follows\":false}"));
    expect();
    add(
        Call.get(EAST, likers),
        reply(200, "{\"items\":[{\"user\":\"2\",\"time\":500}],\"next\":null}"));
    expect(OWN_WRITES);
    exchanges.removeLast();
    add(Call.get(EAST, follows), reply(200, "{\"follows\":true}"));
    expect(OWN_WRITES);
    exchanges.removeLast();
    save(EAST, new Event(1, 5, 400, Event.Type.CLOSE, 0, 0, 0, "", ""));
    read(EAST, POSTS + "?viewer=1");
    expect();
    read(EAST, POSTS + "?viewer=1", P);
    expect(OWN_WRITES);
  }

  @Test
  void aCommentLeftOutOrMiscounted() {
    String list = P.post().path() + "/comments?include=comments&viewer=2";
    String page =
        "{\"items\":[{\"id\":\"4\",\"author\":\"2\",\"time\":500,\"text\":\"c\",\"comments\":%d}],\"next\":null}";
    save(EAST, P, new Event(2, 4, 500, Event.Type.COMMENT, 1, 10, 0, "c", ""));
    add(Call.get(EAST, list), reply(200, page.formatted(0)));
    expect();
    add(Call.get(EAST, list), reply(200, page.formatted(1)));
    expect(RIGHT_ENTRIES);
    exchanges.removeLast();
    add(Call.get(EAST, list), reply(200, "{\"items\":[],\"next\":null}"));
    expect(OWN_WRITES);
  }

  @Test
  void aViewerMaySeeOwnWritesFirst() {
    save(EAST, P);
    read(EAST, POSTS + "?viewer=1", P);
    read(EAST, POSTS);
    read(EAST, COUNTERS);
    expect();
  }

  @Test
  void aCounterThatFalls() {
    save(EAST, P, Q);
    read(EAST, COUNTERS, P);
    read(EAST, COUNTERS);
    expect(NEVER_BACKWARD);
  }

  @Test
  void overlappingReadsMayDisagree() {
    save(EAST, P);
    read(EAST, COUNTERS, P);
    now -= 1500;
    read(EAST, COUNTERS);
    expect();
  }

  @Test
  void countersFromTwoStates() {
    save(EAST, LIKE);
    String path = "/v1/counters?users=2&posts=1:10";
    ObjectNode body = (ObjectNode) ModelCluster.read(path, List.of(LIKE), "s").json();
    body.set("posts", ModelCluster.read(path, List.of(), "s").json().get("posts"));
    add(Call.get(EAST, path), reply(200, body.toString()));
    expect(ONE_SNAPSHOT);
  }

  @Test
  void anEntryAheadOfItsCounters() {
    save(EAST, P);
    add(
        Call.get(EAST, POSTS),
        reply(
            200,
            ModelCluster.read(POSTS, List.of(P), "s")
                .body()
                .replace("\"checkins\":1", "\"checkins\":0")));
    expect(ONE_SNAPSHOT);
  }

  @Test
  void anActorsEventsSwapped() {
    save(EAST, P);
    save(EAST, Q);
    read(WEST, POSTS, Q);
    expect(NEVER_REORDERED);
  }

  @Test
  void aLikeAbroadBeforeThePostItsSenderSaw() {
    save(EAST, P);
    read(EAST, POSTS, P);
    save(EAST, LIKE);
    read(WEST, P.post().path() + "/counters", LIKE);
    read(WEST, POSTS);
    expect(NEVER_REORDERED);
  }

  @Test
  void anotherOrderAbroadThanAtHome() {
    save(EAST, P, OTHERS);
    read(EAST, POSTS, P);
    read(EAST, "/v1/restaurants/7/feed", P);
    read(WEST, "/v1/restaurants/7/feed", OTHERS);
    expect(NEVER_REORDERED);
  }

  @Test
  void staleAtHomeWhateverTheFault() {
    faults.add(new Fault("any", Fault.Reach.OUTAGE, 0, 5 * Exchange.SECOND));
    save(EAST, P);
    pass(3);
    read(EAST, POSTS);
    expect(FRESH_AT_HOME);
  }

  @Test
  void staleAbroadOnlyOnceAPartitionIsTenSecondsPast() {
    faults.add(new Fault("cut", Fault.Reach.PARTITION, Exchange.SECOND, 20 * Exchange.SECOND));
    save(EAST, P);
    pass(29);
    readBehind(WEST, POSTS);
    expect();
    pass(1);
    readBehind(WEST, POSTS);
    expect(FRESH_ABROAD);
  }

  private void readBehind(int dc, String path) {
    Reply reply = ModelCluster.read(path, List.of(), "s");
    var headers = new HashMap<>(reply.headers());
    headers.put("Feedshift-Behind", "30");
    add(Call.get(dc, path), new Reply(reply.status(), headers, reply.body()));
  }

  @Test
  void aLateEventBreaksOnlyFreshness() {
    save(EAST, P);
    pass(4);
    save(WEST, Q);
    read(WEST, COUNTERS, Q);
    read(WEST, POSTS, Q);
    expect(FRESH_ABROAD);
  }

  @Test
  void aSessionThatLosesItsWrite() {
    add(write(EAST, P).inSession(1, ""), reply(200, "{\"saved\":1,\"duplicates\":0}"));
    add(
        Call.get(WEST, POSTS + "?viewer=1").inSession(1, "s"),
        ModelCluster.read(POSTS, List.of(), "s"));
    expect(SESSION);
  }

  @Test
  void aSessionThatLosesWhatItSaw() {
    save(EAST, P);
    add(
        Call.get(EAST, POSTS + "?viewer=2").inSession(2, ""),
        ModelCluster.read(POSTS, List.of(P), "s"));
    add(
        Call.get(WEST, POSTS + "?viewer=2").inSession(2, "s"),
        ModelCluster.read(POSTS, List.of(), "s"));
    expect(SESSION);
  }

  @Test
  void twoStoresInAnEpoch() {
    read(EAST, POSTS);
    status(1, "row");
    expect(FENCED_EPOCHS);
  }

  @Test
  void aStandInForAShardThatIsHeld() {
    statusWithGoal("ready", 1);
    readFromStandIn("row");
    statusWithGoal("ready", 1);
    expect(FENCED_EPOCHS);
  }

  @Test
  void aStandInBetweenTwoHoldsIsFine() {
    statusWithGoal("ready", 1);
    readFromStandIn("row");
    statusWithGoal("ready", 3);
    expect();
  }

  @Test
  void aStoreThatStandsInForItself() {
    readFromStandIn("list");
    expect(FENCED_EPOCHS);
  }

  private void readFromStandIn(String store) {
    Reply page = ModelCluster.read(POSTS, List.of(), "s");
    Map<String, String> headers = new HashMap<>(page.headers());
    headers.put("Feedshift-Stand-In", store);
    pass(2);
    add(Call.get(EAST, POSTS), new Reply(200, headers, page.body()));
    pass(2);
  }

  private void statusWithGoal(String goal, int lastCommand) {
    String json =
        """
        {"shards":[{"shard":0,"epoch":1,"serving":"list","goal":"%s"}],"audit":[{"id":%d}]}\
        """
            .formatted(goal, lastCommand);
    add(Call.get(EAST, Call.STATUS_PATH), reply(200, json));
  }

  @Test
  void anEpochThatReturns() {
    status(2, "row");
    status(1, "list");
    expect(FENCED_EPOCHS);
  }

  @Test
  void callsRefusedOrSlowInAPartition() {
    faults.add(new Fault("cut", Fault.Reach.PARTITION, 0, 9 * Exchange.SECOND));
    add(write(EAST, P), reply(503, ""));
    exchanges.add(
        new Exchange(
            Call.get(EAST, POSTS),
            "g",
            now,
            now + 2 * Exchange.SECOND,
            ModelCluster.read(POSTS, List.of(), "s")));
    expect(WRITES_TAKEN, READS_SERVED);
  }

  @Test
  void aServerError() {
    add(Call.get(EAST, POSTS), reply(500, "{}"));
    expect(WELL_FORMED);
  }

  @Test
  void dataCentersThatKeepDifferentVersions() {
    save(EAST, P);
    save(WEST, RIVAL);
    finalRead(EAST, POSTS, P, RIVAL);
    add(
        Call.get(WEST, POSTS).asFinal(),
        reply(200, ModelCluster.read(POSTS, List.of(P), "s").body()));
    expect(SAME_IN_THE_END, RIGHT_ENTRIES, NEVER_LOST);
  }

  @Test
  void exportsThatFitTogether() {
    save(EAST, P);
    save(WEST, Q);
    export("?scope=local", "a", P);
    export("?since=a", "b", Q);
    export("", "b", Q, P);
    expect();
  }

  @Test
  void anExportThatLacksAnEventOfTheOtherDataCenter() {
    save(WEST, Q);
    export("", "a");
    expect(WHOLE_EXPORTS);
  }

  @Test
  void anExportThatRepeatsAnEventOfTheOneBefore() {
    save(EAST, P);
    export("", "a", P);
    export("?since=a", "b", P);
    expect(WHOLE_EXPORTS);
  }

  @Test
  void anExportWithContentThatWasNeverSaved() {
    save(EAST, P);
    export("", "a", P, RIVAL);
    expect(WHOLE_EXPORTS);
  }

  @Test
  void aRatingThatFallsWithADelete() {
    Event delete = new Event(3, 11, 2000, Event.Type.DELETE, 3, 10, 0, "", "");
    save(EAST, OTHERS, P);
    read(EAST, RATING, OTHERS, P);
    save(EAST, delete);
    read(EAST, RATING, OTHERS, P);
    read(EAST, RATING, OTHERS, P, delete);
    expect();

    read(EAST, RATING, OTHERS, P);
    expect(NEVER_BACKWARD, RIGHT_ENTRIES);
  }

  @Test
  void aRatingWithTheWrongStars() {
    save(EAST, OTHERS);
    add(Call.get(EAST, RATING), reply(200, "{\"reviews\":1,\"stars\":4}"));
    expect(RIGHT_ENTRIES);
  }

  @Test
  void aRatingWithoutTheViewersReview() {
    save(EAST, OTHERS);
    read(EAST, RATING + "?viewer=3");
    expect(OWN_WRITES);
  }

  @Test
  void aFollowThatOutlivesItsUnfollow() {
    save(EAST, FOLLOW);
    read(EAST, "/v1/users/2/follows/1", FOLLOW);
    save(EAST, UNFOLLOW);
    read(EAST, "/v1/users/2/follows/1", FOLLOW);
    expect(OWN_WRITES);
  }

  @Test
  void aRefreshThatRepeatsItsTop() {
    save(EAST, Q);
    String top = beginChain(Q);
    refresh(top, 0, ModelCluster.read(POSTS, List.of(Q), "s"));
    expect(RIGHT_ENTRIES);
  }

  @ParameterizedTest
  @CsvSource({
    "1000, PARTITION, 20, 0, true",
    "999, PARTITION, 20, 0, false",
    "1000, MINORITY, 20, 0, false",
    "1000, PARTITION, 200, 0, false",
    "1000, PARTITION, 20, 190, true",
    "1000, PARTITION, 20, 200, false",
    "1000, LOSS, 20, 3600, true"
  })
  void aRefreshIsToldToReloadOnlyIfItsFeedOutgrewATopWhileASideWasBehind(
      int posts,
      Fault.Reach reach,
      int secondsSinceFault,
      int ageOfPostsSeconds,
      boolean isAllowed) {
    save(
        EAST,
        IntStream.range(0, posts)
            .mapToObj(id -> new Event(1, id, 1000, Event.Type.CHECKIN, 7, 0, 0, "", ""))
            .toArray(Event[]::new));
    pass(4);
    faults.add(new Fault("fault", reach, now, now + 5 * Exchange.SECOND));
    pass(5 + secondsSinceFault);
    refresh("top", 1000 + 1000L * ageOfPostsSeconds, reply(410, "{}"));
    expect(isAllowed ? new Promise[0] : new Promise[] {WELL_FORMED});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReloadAfterAHideThatIsOrIsNotInTheFeed(boolean isInFeed) {
    Event old = new Event(1, 1, 900, Event.Type.CHECKIN, 8, 0, 0, "old", "");
    save(EAST, old);
    String top = beginChain(old);
    save(EAST, P, Q, OTHERS);
    String path = POSTS + "?viewer=1&limit=1&newer_than=" + top;
    ObjectNode first =
        (ObjectNode) ModelCluster.read(POSTS, List.of(old, P, Q, OTHERS), "s").json();
    var newest = first.at("/entries/0");
    first.put("next", "c").putArray("entries").add(newest);
    add(Call.get(EAST, path).inChain(new Call.Chain(0, 0, false)), reply(200, first.toString()));
    Event hidden = isInFeed ? Q : OTHERS;
    pass(4);
    save(
        EAST,
        new Event(hidden.actor(), 4, 500, Event.Type.HIDE, hidden.actor(), hidden.id(), 0, "", ""));

    add(Call.get(EAST, path + "&cursor=c").inChain(new Call.Chain(0, 0, false)), reply(410, "{}"));

    expect(isInFeed ? new Promise[0] : new Promise[] {WELL_FORMED});
  }

  @Test
  void aRefreshThatMissesANewerPost() {
    save(EAST, Q);
    String top = beginChain(Q);
    refresh(top, HOUR, NOTHING_NEW);
    expect();

    save(EAST, P);
    refresh(top, HOUR, NOTHING_NEW);
    expect(OWN_WRITES);
  }

  @Test
  void aRefreshThatMissesALatePostBelowItsTop() {
    save(EAST, P);
    String top = beginChain(P);
    save(EAST, Q);
    refresh(top, Q.time() + 120_000, NOTHING_NEW);
    expect(OWN_WRITES);
  }

  @Test
  void aRefreshMayMissAPostThatIsOverTwoMinutesLate() {
    save(EAST, P);
    String top = beginChain(P);
    save(EAST, Q);
    refresh(top, Q.time() + 120_001, NOTHING_NEW);
    expect();
  }

  @Test
  void aTopThatCoversWhatItsRefreshNeverShows() {
    Event oldest = new Event(1, 8, 1000, Event.Type.CHECKIN, 7, 0, 0, "oldest", "");
    save(EAST, oldest);
    String top = beginChain(oldest);
    save(EAST, P, Q);
    Reply first =
        ModelCluster.read(POSTS + "?limit=1&newer_than=" + top, List.of(oldest, P, Q), "s");
    refresh(top + "&limit=1", 0, first);
    refresh(top + "&limit=1&cursor=" + first.json().get("next").asString(), 0, NOTHING_NEW);
    refresh(first.json().get("top").asString(), 0, NOTHING_NEW);
    expect(OWN_WRITES);
  }

  @Test
  void aLossExcusesItsOwnSidesLastWrites() {
    save(WEST, P);
    lose(WEST);
    finalRead(EAST, COUNTERS);
    finalRead(WEST, COUNTERS);
    expect();
  }

  @Test
  void aLossExcusesNoEarlierWrite() {
    save(WEST, P);
    pass(4);
    lose(WEST);
    finalRead(EAST, COUNTERS);
    finalRead(WEST, COUNTERS);
    expect(NEVER_LOST);
  }

  @Test
  void aRivalThatASideTookOnOldDisksStays() {
    long copiedAt = now;
    save(EAST, P);
    pass(4);
    goOnOldDisks(EAST, copiedAt, now);
    save(EAST, RIVAL);
    pass(20);
    add(write(EAST, RIVAL), ONE_DUPLICATE);
    expect();
  }

  @Test
  void oldDisksExcuseNoRivalOfWhatTheyHold() {
    save(EAST, P);
    long copiedAt = now;
    pass(4);
    goOnOldDisks(EAST, copiedAt, now);
    save(EAST, RIVAL);
    pass(20);
    add(write(EAST, RIVAL), ONE_DUPLICATE);
    expect(ONE_IDENTITY);
  }

  @Test
  void oldDisksExcuseNoRivalFromBeforeTheyServed() {
    long copiedAt = now;
    save(EAST, P);
    pass(4);
    goOnOldDisks(EAST, copiedAt, now + Exchange.SECOND / 2);
    save(EAST, RIVAL);
    pass(20);
    add(write(EAST, RIVAL), ONE_DUPLICATE);
    expect(ONE_IDENTITY);
  }

  @Test
  void oldDisksExcuseNoRefillThatForgetsAnIdentity() {
    long copiedAt = now;
    save(EAST, P);
    pass(4);
    goOnOldDisks(EAST, copiedAt, now);
    pass(2);
    save(EAST, RIVAL);
    expect(ONE_IDENTITY);
  }

  @Test
  void oldDisksExcuseNoRivalOnTheOtherSide() {
    long copiedAt = now;
    save(WEST, P);
    pass(4);
    goOnOldDisks(EAST, copiedAt, now);
    save(WEST, RIVAL);
    expect(ONE_IDENTITY);
  }

  @Test
  void aLossExcusesNoLaterRival() {
    save(EAST, P);
    pass(4);
    lose(EAST);
    save(EAST, RIVAL);
    expect(ONE_IDENTITY);
  }

  @Test
  void aLossExcusesNothingOnTheOtherSide() {
    save(EAST, P);
    add(write(EAST, Q), reply(503, ""));
    lose(WEST);
    finalRead(EAST, COUNTERS);
    finalRead(WEST, COUNTERS);
    expect(NEVER_LOST, WRITES_TAKEN);
  }

  @Test
  void aStallExcusesOnlyItsOwnSide() {
    faults.add(new Fault("starve", Fault.Reach.STALL, now, now + 9 * Exchange.SECOND, WEST));
    add(Call.get(WEST, COUNTERS), reply(503, ""));
    expect();

    add(Call.get(EAST, COUNTERS), reply(503, ""));
    expect(READS_SERVED);
  }

  @Test
  void aPartitionExcusesOnlyARefreshThatHasChangedSides() {
    faults.add(new Fault("cut", Fault.Reach.PARTITION, now, now + 9 * Exchange.SECOND));
    Call laterPage = Call.get(EAST, POSTS + "?newer_than=a&cursor=b");
    add(laterPage.inChain(new Call.Chain(0, 0, true)), reply(503, ""));
    expect();

    add(laterPage.inChain(new Call.Chain(1, 0, false)), reply(503, ""));
    expect(READS_SERVED);
  }

  @Test
  void aSessionThatLostNothingIsRefused() {
    lose(WEST);
    add(Call.get(EAST, COUNTERS).inSession(1, "s"), reply(409, "{}"));
    expect(WELL_FORMED);
  }

  @Test
  void onlyASessionThatASideAnsweredJustBeforeItsRefillMayBeToldOfALoss() {
    lose(WEST);
    add(Call.get(WEST, COUNTERS).inSession(1, "s"), ModelCluster.read(COUNTERS, List.of(), "s"));
    faults.add(new Fault("refill", Fault.Reach.REFILL, now, now, WEST));
    pass(20);
    add(Call.get(EAST, COUNTERS).inSession(1, "s"), reply(409, "{}"));
    expect();

    add(Call.get(WEST, COUNTERS).inSession(2, "s"), ModelCluster.read(COUNTERS, List.of(), "s"));
    add(Call.get(EAST, COUNTERS).inSession(2, "s"), reply(409, "{}"));
    expect(WELL_FORMED);
  }

  @Test
  void aLoneRefillExcusesOneRefusalOfASession() {
    add(Call.get(EAST, COUNTERS).inSession(1, "s"), ModelCluster.read(COUNTERS, List.of(), "s"));
    refillAlone(EAST);
    add(Call.get(EAST, COUNTERS).inSession(1, "s"), reply(409, "{}"));
    expect();

    add(Call.get(EAST, COUNTERS).inSession(1, "s"), reply(409, "{}"));
    expect(WELL_FORMED);
  }

  @Test
  void aLoneRefillSpoilsOnlyEarlierPositionsOfExports() {
    export("", "early");
    refillAlone(EAST);
    add(Call.get(EAST, Call.EXPORT_PATH + "?since=early"), reply(400, "{}"));
    export("", "late");
    expect();

    add(Call.get(EAST, Call.EXPORT_PATH + "?since=late"), reply(400, "{}"));
    expect(WELL_FORMED);
  }

  private void refillAlone(int dc) {
    faults.add(new Fault("refill", Fault.Reach.LONE_REFILL, now, now, dc));
    pass(20);
  }

  /** The loss begins now, and lasts a second. */
  private void goOnOldDisks(int dc, long copiedAt, long vouchedAt) {
    Fault.OldDisks disks = new Fault.OldDisks(copiedAt, vouchedAt);
    faults.add(new Fault("loss", Fault.Reach.LOSS, now, now + Exchange.SECOND, dc, disks));
  }

  private void lose(int dc) {
    faults.add(new Fault("loss", Fault.Reach.LOSS, now, now, dc));
    pass(20);
  }

  private void export(String query, String position, Event... events) {
    add(Call.get(EAST, Call.EXPORT_PATH + query), ModelCluster.export(position, List.of(events)));
  }

  private void expect(Promise... broken) {
    List<Verdict> verdicts = Checker.check(new History(exchanges, faults));
    assertThat(verdicts.stream().filter(verdict -> !verdict.held()).map(Verdict::promise))
        .as("%s", verdicts)
        .containsExactlyInAnyOrder(broken);
  }

  private void save(int dc, Event... events) {
    add(write(dc, events), reply(200, "{\"saved\":" + events.length + ",\"duplicates\":0}"));
  }

  /** Answers from a state of just these events. */
  private void read(int dc, String path, Event... state) {
    add(Call.get(dc, path), ModelCluster.read(path, List.of(state), "s"));
  }

  /** Reads a first page from a state of just these events, and gives its top. */
  private String beginChain(Event... state) {
    Reply page = ModelCluster.read(POSTS, List.of(state), "s");
    add(Call.get(EAST, POSTS + "?viewer=1").inChain(new Call.Chain(0, 0, false)), page);
    return page.json().get("top").asString();
  }

  private void refresh(String top, long keptAtMillis, Reply reply) {
    add(
        Call.get(EAST, POSTS + "?viewer=1&newer_than=" + top)
            .inChain(new Call.Chain(0, keptAtMillis, false)),
        reply);
  }

  private void finalRead(int dc, String path, Event... state) {
    add(Call.get(dc, path).asFinal(), ModelCluster.read(path, List.of(state), "s"));
  }

  private void status(int epoch, String store) {
    add(
        Call.get(EAST, Call.STATUS_PATH),
        reply(
            200,
            "{\"shards\":[{\"shard\":0,\"epoch\":" + epoch + ",\"serving\":\"" + store + "\"}]}"));
  }

  private void pass(int seconds) {
    now += seconds * Exchange.SECOND;
  }

  /** A call that gets no answer comes with a fault that explains it. */
  private void add(Call call, Reply reply) {
    exchanges.add(new Exchange(call, "g" + call.dc(), now, now + 1000, reply));
    if (reply.status() == 0) {
      faults.add(new Fault("kill", Fault.Reach.MINORITY, now, now));
    }
    now += 2000;
  }

  private static Call write(int dc, Event... events) {
    return Call.post(
        dc, Stream.of(events).map(event -> event.toJson(false)).collect(Collectors.joining("\n")));
  }

  private static Reply reply(int status, String body) {
    return ModelCluster.reply(status, body, "s");
  }
}
