package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.api.ErasureApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Purges meet the operator's other procedures, and a purge that is done has left no text. */
class ErasureProceduresTest {
  @Test
  void aDrainedRowNodeThatStillHasCopiesErasesToo() {
    ErasureRun run = ErasureRun.start();
    run.postIntoRowFiles();
    run.delete(EAST);
    String drained = run.cluster().name(run.cluster().nodes(EAST, Role.ROW)[3]);
    run.cluster().layout.update(run.cluster().layout.config().withDrained(List.of(drained)));

    run.purgeAndSearch(EAST);
  }

  @Test
  void theSurvivorsPurgeCoversWhatARefillBringsIt() {
    ErasureRun run = ErasureRun.start();
    run.seconds(3);
    run.cluster().cutLink();
    run.post(WEST);
    run.abandonTheWest();
    run.delete(EAST);
    Purges.purge(run.cluster(), run.app(), EAST);

    run.world().heal();
    run.refillTheWest();
    run.seconds(3);
    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);
    assertThat(run.waiting(Scenario.CROWD)).isZero();
  }

  @Test
  void listNodesMayBeStoppedOnceTheyHoldNothing() {
    ErasureRun run = ErasureRun.start();
    run.post(EAST);
    run.operator().reach("start", "moved");
    run.delete(EAST);
    Arrays.stream(Dc.values())
        .forEach(dc -> run.cluster().kill(run.cluster().nodes(dc, Role.LIST)));
    assertThat(run.app().answer(EAST, Purges.START).text()).contains("does not answer");

    run.operator().reach("finish", "finished");

    run.purgeAndSearch(EAST);
    run.purgeAndSearch(WEST);
  }

  @Test
  void anOrderThatOnlyTheRowNodesTookHoldsUpNoLaterOne() {
    ErasureRun run = ErasureRun.start();
    run.postIntoRowFiles();
    long[] neverSaved = {1000, 1000, 1000, 1000};
    var refused =
        new ErasureApi.Orders(
            run.cluster().askControl(EAST, DcApi.STATE).lineage(), 1, neverSaved, new long[4]);
    for (int node : run.cluster().nodes(EAST, Role.ROW)) {
      run.cluster().clients.send(node, ErasureApi.STORE, refused);
    }
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    run.seconds(2);
    assertThat(run.admin(EAST, "purge").text()).doesNotContain("catch up");

    run.purgeAndSearch(EAST);
  }

  @Test
  void aFileThatARowNodeDoesNotKnowIsNamed() {
    ErasureRun run = ErasureRun.start();
    int node = run.cluster().nodes(EAST, Role.ROW)[0];
    run.world().disk(node).folder("rows").open("copy-of-a-file").close();
    run.post(EAST);
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    run.seconds(35);

    assertThat(run.admin(EAST, "purge").text()).contains("rows/copy-of-a-file", "\"stuck\":true");
    run.world().disk(node).folder("rows").delete("copy-of-a-file");
    Purges.await(run.cluster(), run.app(), EAST);
  }

  @Test
  void theDeletesOfAnAbandonedSideCount() {
    ErasureRun run = ErasureRun.start();
    run.post(WEST);
    run.delete(WEST);
    run.seconds(1);
    run.abandonTheWest();

    run.purgeAndSearch(EAST);
  }

  @Test
  void anOrderForEventsThatTheAbandonedSideNeverShowedEnds() {
    ErasureRun run = ErasureRun.start();
    run.post(WEST);
    run.cluster().kill(run.cluster().nodes(WEST, Role.CONTROL));
    run.delete(WEST);
    run.app().answer(EAST, Purges.START);
    run.abandonTheWest();
    Purges.await(run.cluster(), run.app(), EAST);

    run.showRest();
    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);
  }

  @Test
  void aRefillBringsNoErasedTextBack() {
    ErasureRun run = ErasureRun.start();
    run.post(EAST);
    run.delete(EAST);
    run.purgeAndSearch(EAST);
    run.cluster().kill(run.cluster().nodes(WEST));
    Arrays.stream(run.cluster().nodes(WEST)).forEach(node -> run.world().disk(node).wipe());

    run.refillTheWest();

    run.assertNoText(WEST);
    Purges.await(run.cluster(), run.app(), WEST);
  }

  @Test
  void anOrderOutlivesARefill() {
    ErasureRun run = ErasureRun.start();
    run.post(WEST);
    run.delete(WEST);
    run.app().answer(WEST, Purges.START);
    run.abandonTheWest();

    run.refillTheWest();

    assertThat(run.admin(WEST, "purge").text()).doesNotContain("none");
    Purges.await(run.cluster(), run.app(), WEST);
    run.assertNoText(WEST);
  }

  @Test
  void theOrdersMoveWithTheSeats() {
    ErasureRun run = ErasureRun.start(ErasureRun::withSpares);
    run.post(EAST);
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    run.cluster().kill(run.cluster().nodes(EAST, Role.GATEWAY));
    run.cluster().start(run.cluster().all());

    run.planSeats(3, 4, 5).finish();

    assertThat(run.admin(EAST, "purge").text()).doesNotContain("none");
    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);
  }

  @Test
  void theObjectsOfALogNodeWhoseAdditionIsCalledOffAreErased() {
    ErasureRun run =
        ErasureRun.start(config -> ErasureRun.withSpares(ErasureRun.withArchive(config)));
    run.postIntoTheArchive();
    Purges.purge(run.cluster(), run.app(), EAST);
    int newcomer = run.cluster().nodes(EAST, Role.LOG)[3];
    String folder = "/" + run.cluster().name(newcomer) + "/log-";
    // Without these calls the newcomer copies the log, but never asks for the seat.
    run.world().setLoss((_, _, method) -> method.equals("log.seats"));
    run.planSeats(0, 1, 3);
    run.world()
        .runUntil(
            () ->
                run.cluster().archive.keys().stream().filter(key -> key.contains(folder)).count()
                    > 2,
            Duration.ofSeconds(30));
    run.cluster().kill(newcomer);
    assertThat(Purges.search(run.cluster(), EAST).toString()).contains(folder);
    run.world().disk(newcomer).wipe();
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    run.seconds(20);

    run.planSeats(0, 1, 2);

    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);
  }

  @Test
  void aMovedArchiveIsSearchedAgain() {
    ErasureRun run = ErasureRun.start(ErasureRun::withArchive);
    run.postIntoTheArchive();
    Map<String, byte[]> copied = new HashMap<>();
    run.cluster().archive.keys().forEach(key -> copied.put(key, run.cluster().archive.object(key)));
    run.delete(EAST);
    run.purgeAndSearch(EAST);

    run.cluster().archive.moveTo("second", copied);
    for (int node : run.cluster().nodes(EAST, Role.LOG)) {
      run.cluster().kill(node);
      run.cluster().start(node);
      run.cluster().awaitReady(Duration.ofSeconds(30));
    }

    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);
  }

  @Test
  void aShortTextGoesOnceAllNodesCanReadItsErasedForm() {
    ErasureRun run = ErasureRun.start();
    run.seconds(2);
    String longIds =
        "{'actor':%1$d,'id':%1$d,'restaurant':%1$d,'time':1700000000000,'type':'checkin','text':'PIN3'}"
            .formatted(Long.MAX_VALUE);
    String itsDelete =
        "{'actor':%1$d,'id':1,'time':1700000000001,'type':'delete','post':{'author':%1$d,'id':%1$d}}"
            .formatted(Long.MAX_VALUE);
    List<String> events =
        List.of(
            run.app().review(CROWD, 1, "PIN1"),
            run.app().edit(CROWD, 3, 1, "PIN2"),
            run.app().delete(CROWD, 2, 1),
            longIds.replace('\'', '"'),
            itsDelete.replace('\'', '"'));
    run.app().save(EAST, events);
    assertThat(run.filesWith("PIN")).isNotEmpty();

    Arrays.stream(Dc.values()).forEach(dc -> Purges.purge(run.cluster(), run.app(), dc));

    assertThat(run.filesWith("PIN")).isEmpty();
    // The identities and the row store are then made from erased events.
    for (int node : run.cluster().nodes(EAST, Role.LOG)) {
      run.cluster().kill(node);
      run.world().disk(node).wipe();
      run.cluster().start(node);
      run.cluster().awaitReady(Duration.ofSeconds(30));
    }
    run.operator().reach("start", "moved");
    assertThat(run.app().answer(EAST, App.write(events)).json().get("duplicates").asInt())
        .isEqualTo(events.size());
    assertThat(run.admin(EAST, "export").text()).contains("erased").doesNotContain("PIN");
  }

  @Test
  void aPurgeErasesShortTextsWhileANodeOfTheOtherSideIsDown() {
    ErasureRun run = ErasureRun.start();
    run.postIntoRowFiles();
    run.cluster().kill(run.cluster().nodes(WEST, Role.ROW)[0]);
    run.app().save(EAST, run.app().review(CROWD, 5, "PIN1"), run.app().delete(CROWD, 6, 5));
    assertThat(run.filesWith("PIN")).anyMatch(file -> file.startsWith("east-log"));

    Purges.purge(run.cluster(), run.app(), EAST);

    assertThat(run.filesWith("PIN")).noneMatch(file -> file.startsWith("east"));
  }

  @Test
  void eachTextWaitsOnceAndAPostWithoutOneDoesNotWait() {
    ErasureRun run = ErasureRun.start();
    App app = run.app();
    List<String> texts =
        List.of(
            app.review(CROWD, 1, Purges.text(1)),
            app.edit(CROWD, 2, 1, Purges.text(2)),
            app.edit(CROWD, 3, 1, Purges.text(3)));
    run.cluster().cutLink();
    Arrays.stream(Dc.values()).forEach(dc -> app.save(dc, texts));
    run.world().heal();
    app.save(EAST, app.review(CROWD, 4, ""), app.delete(CROWD, 5, 1), app.delete(CROWD, 6, 4));
    run.seconds(5);
    assertThat(run.waiting(CROWD)).isEqualTo(3);
  }

  @Test
  void anEditWaitsEvenIfItsPostNeverCameOrIsErasedAlready() {
    ErasureRun run = ErasureRun.start();
    run.app()
        .save(EAST, run.app().edit(CROWD, 3, 1, Purges.text(1)), run.app().delete(CROWD, 2, 1));
    assertThat(run.waiting(CROWD)).isOne();
    run.purgeAndSearch(EAST);
    assertThat(run.waiting(CROWD)).isZero();

    run.app().save(EAST, run.app().edit(CROWD, 4, 1, Purges.text(2)));
    assertThat(run.waiting(CROWD)).isOne();
  }
}
