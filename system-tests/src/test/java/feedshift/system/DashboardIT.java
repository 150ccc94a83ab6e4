package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

@UsesSharedCluster
class DashboardIT extends InABrowser {
  private final Cluster cluster;

  DashboardIT(Cluster cluster) {
    this.cluster = cluster;
  }

  @AfterEach
  void restore() {
    if (browser != null) {
      browser.quit();
      cluster.restore();
    }
  }

  @Test
  void anAdminCallMayNameTheOtherDataCenter() {
    Gateway admin = cluster.admin("east");
    assertThat(admin.read("/v1/admin/migration?dc=west").ok().path("dc").asString())
        .isEqualTo("west");
    assertThat(admin.read("/v1/admin/migration?dc=east").ok().path("dc").asString())
        .isEqualTo("east");
    assertThat(admin.read("/v1/admin/nodes?dc=west").ok().at("/nodes/0/name").asString())
        .startsWith("west");
    admin.post("/v1/admin/migration/start?dc=west", "{\"shards\":[99]}").problem(400);
    admin.get("/v1/admin/migration?dc=north").problem(400);
    admin.get("/v1/admin/export?dc=west").problem(400);
    cluster.east().get("/v1/admin/migration?dc=west").problem(403);
  }

  @Test
  void anOperatorSteersBothDataCentersAndSeesWhatFails() {
    assertThat(cluster.east().anonymous().get("/dashboard").header("Content-Security-Policy"))
        .contains("default-src 'none'", "require-trusted-types-for")
        .doesNotContain("unsafe");
    browser = openBrowser();
    String address = cluster.east().url() + "/dashboard";
    browser.get(address);
    signIn(cluster.appToken());
    eventually(() -> assertThat(text("#sign-in-error")).contains("needs the admin token"));
    signIn(cluster.adminToken());
    awaitCount(".shard.idle", 2 * Cluster.SHARDS);
    awaitCount(".node.healthy", 18);
    assertThat(browser.getCurrentUrl()).isEqualTo(address);

    click("#east .shard:nth-child(3)");
    click("#west .shard:nth-child(3)");
    click("#hold");
    click("[data-action=start]");
    awaitCount(".shard.ready:nth-child(3)", 2);
    confirm("cutover", "east: 2", "west: 2");
    awaitCount(".shard.moved", 2);
    assertThat(cluster.shards("west", "serving")).startsWith("list", "list", "row", "list");
    assertThat(text("#audit")).contains("cutover", "admin", "via east-gateway-1 via west-gateway-");
    click("[data-action=finish]");
    assertThat(text("#confirm")).contains("frees the list copies", "west: 2");
    click("#confirm-no");
    confirm("rollback", "east: 2", "west: 2");
    awaitCount(".shard.idle", 2 * Cluster.SHARDS);
    assertThat(text("#east .headline")).isEqualTo("rolled back; the list store serves");
    assertThat(text("#audit tr:first-child")).contains("rollback");
    assertThat(text("#audit tr:nth-child(3)")).contains("cutover");

    cluster.partition();
    cluster.kill("east-row-2");
    eventually(() ->
        assertThat(text("#west .alert"))
            .contains("No news from west", "the link may be cut", "last known state"));
    eventually(() -> assertThat(text("#east .node.down")).contains("east-row-2"));
    click("[data-action=pause]");
    eventually(() ->
        assertThat(text("#outcome"))
            .contains("east: pause is recorded", "west: pause was not sent"));
    assertThat(text("#findings")).contains("No news", "Nodes are down");
    awaitCount(".about-parted.in-east", 1);
    cluster.heal();
    awaitCount(".stale", 0);

    // All that the console may hold is the 403 and 503 answers that this test provoked.
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .map(LogEntry::getMessage)
        .allMatch(
            message -> message.contains("status of 403") || message.contains("status of 503"));
  }

  @Test
  void aLoneDataCenterIsShownAloneAndRaisesNoAlarm(@TempDir Path temp) throws IOException {
    try (DevServer dev = new DevServer(Shell.LAUNCHER, temp)) {
      browser = openBrowser();
      browser.get(dev.east().url() + "/dashboard");
      signIn(dev.adminToken());
      awaitCount(".node.healthy", 3);
      awaitCount("#west", 0);
      awaitCount("#findings .is-bad", 0);
      click("[data-action=rollback]");
      assertThat(count("#confirm[open]")).isZero();
      eventually(() -> assertThat(text("#outcome")).contains("no list store to go back to"));
    }
    eventually(() ->
        assertThat(text("main"))
            .contains("which served this page, does not answer", "on another gateway")
            .doesNotContain("the link may be cut"));
  }

  @Test
  void aDialogClosesWhenItsTokenIsRemoved() {
    String token =
        cluster.command("tokens", "add", "hands", "--scope=admin").succeeded().out().strip();
    eventually(() -> cluster.east().withToken(token).get("/v1/admin/token").ok());
    browser = openBrowser();
    browser.get(cluster.east().url() + "/dashboard");
    signIn(token);
    awaitCount("#east .shard.idle", Cluster.SHARDS);
    click("[data-action=start]");
    awaitCount("#confirm[open]", 1);
    cluster.command("tokens", "remove", "hands").succeeded();
    eventually(() -> assertThat(text("#sign-in-error")).contains("the token is wrong"));
    assertThat(count("#confirm[open]")).isZero();
  }

  @Test
  void finishFreesOnlyTheShardsThatItNamed() {
    cluster.ask("start", "{\"shards\":[1]}");
    open();
    awaitCount(".shard.moved", 2);
    click("[data-action=finish]");
    cluster.moveToRowStore();
    assertThat(text("#confirm")).contains("east: 1\n", "west: 1");
    click("#confirm-yes");
    eventually(() -> assertThat(text("#outcome")).contains("east: finish", "west: finish"));
    eventually(() -> assertThat(cluster.shards("east", "state").get(1)).isEqualTo("finished"));
    assertThat(cluster.shards("east", "state")).containsOnlyOnce("finished");
  }

  @Test
  void pickingAShardInBothPanelsCutsOverThatShardAlone() {
    holdAllAtReady();
    click("#east .shard:first-child");
    click("#west .shard:first-child");
    confirm("cutover", "east: 0\n", "west: 0");
    awaitCount(".shard.moved", 2);
    for (String dc : Cluster.DCS) {
      assertThat(cluster.shards(dc, "goal")).startsWith("row").containsOnlyOnce("row");
    }

    // The second click of a double click on Go ahead arrives so, at the shard under the dialog.
    browser.executeScript(
        "document.querySelector('#east .shard:last-child')"
            + ".dispatchEvent(new MouseEvent('click', { detail: 2, bubbles: true }))");
    assertThat(text("#selection")).isEqualTo("east 0 and west 0");
    click("[data-action=cutover]");
    eventually(() -> assertThat(text("#outcome")).contains("press \"Pick all shards\""));
    click("#unpick");
    click("[data-action=cutover]");
    assertThat(text("#confirm[open]")).contains("east: 1-", "west: 1-");
    click("#confirm-no");
  }

  @Test
  void startAfterAReloadLeavesAHoldAlone() {
    holdAllAtReady();
    click("[data-action=start]");
    eventually(() -> assertThat(text("#outcome")).contains("east: start did nothing", "Cut over"));
    assertThat(cluster.shards("east", "goal")).containsOnly("ready");
  }

  @Test
  void startUnderAnOpenDialogLeavesAColleaguesHoldAlone() {
    open();
    awaitCount(".shard.idle", 2 * Cluster.SHARDS);
    click("#east .shard:nth-child(1)");
    click("#east .shard:nth-child(2)");
    click("[data-action=start]");
    assertThat(text("#confirm[open]")).contains("east: 0");
    // The hold arrives when the page has already sent its command, so only control can see it.
    browser.executeScript(
        """
        const send = fetch;
        fetch = async (url, request) => {
          if (request.method === "POST") {
            fetch = send;
            await send(url, { ...request, body: '{"shards":[0],"cutover":false}' });
          }
          return send(url, request);
        };
        """);
    click("#confirm-yes");
    eventually(() -> assertThat(text("#outcome")).contains("start is recorded"));
    assertThat(cluster.shards("east", "goal")).startsWith("ready", "row", "list");
    assertThat(text("#outcome")).contains("recorded for shards 1", "did nothing to shards 0");
  }

  @Test
  void aRollbackUnderAnOpenDialogAllowsForProgressButNotForAFinish() {
    cluster.ask("start", "{\"shards\":[0,1]}");
    open();
    awaitCount(".shard.moved", 4);
    click("[data-action=rollback]");
    cluster.ask("verify", "{\"shards\":[0]}");
    cluster.ask("finish", "{\"shards\":[1]}");
    awaitCount(".shard.finished", 2);
    click("#confirm-yes");
    eventually(() -> assertThat(text("#outcome")).contains("west: rollback is recorded"));
    for (String dc : Cluster.DCS) {
      assertThat(cluster.shards(dc, "goal")).startsWith("list", "finished");
    }
  }

  @Test
  void aCutoverUnderAnOpenDialogLeavesOutAShardThatWasHeldAgain() {
    holdAllAtReady();
    click("#east .shard:nth-child(1)");
    click("#east .shard:nth-child(2)");
    click("[data-action=cutover]");
    cluster.ask("rollback", "{\"shards\":[0]}");
    awaitCount(".shard.idle", 2);
    cluster.ask("start", "{\"shards\":[0],\"cutover\":false}");
    awaitCount(".shard.ready", 2 * Cluster.SHARDS);
    click("#confirm-yes");
    eventually(() ->
        assertThat(text("#outcome")).contains("recorded for shards 1", "did nothing to shards 0"));
    assertThat(cluster.shards("east", "goal")).startsWith("ready", "row");
  }

  @Test
  void aCutoverUnderAnOpenDialogAllowsForAShardThatBecomesReady() {
    cluster.kill("east-row-1");
    cluster.kill("east-row-2");
    cluster.ask("start", "{\"shards\":[0],\"cutover\":false}");
    open();
    awaitCount("#east .shard.backfilling", 1);
    click("#east .shard:first-child");
    click("[data-action=cutover]");
    cluster.start("east-row-1");
    awaitCount("#east .shard.ready", 1);
    click("#confirm-yes");
    eventually(() -> assertThat(text("#outcome")).contains("recorded for shards 0"));
  }

  @Test
  void dialogsSayThatPausedShardsWait() {
    cluster.ask("start", "{\"shards\":[0],\"cutover\":false}");
    open();
    awaitCount(".shard.ready", 2);
    cluster.ask("pause", "{}");
    awaitCount(".shard.paused", 2 * Cluster.SHARDS);
    for (String action : List.of("start", "cutover")) {
      click("[data-action=" + action + "]");
      assertThat(text("#confirm[open]")).contains("only after Resume");
      click("#confirm-no");
    }
  }

  @Test
  void aRollbackThatWaitsIsShownAsItIs() {
    cluster.moveToRowStore();
    cluster.ask("finish", "{\"shards\":[0]}");
    open();
    String left = "%d of %d list copies are left";
    eventually(() ->
        assertThat(text("#east")).contains(left.formatted(Cluster.SHARDS - 1, Cluster.SHARDS)));

    cluster.kill("east-list-1");
    awaitCount("#east .node.down", 1);
    browser.executeScript("document.getElementById('scope').value = 'east'");
    eventually(() -> assertThat(text("#east")).contains(left.formatted(0, Cluster.SHARDS)));
    confirm("rollback", "east: 0", "a list node is down");
    awaitCount("#east .shard.rolling_back", Cluster.SHARDS);
    eventually(() -> assertThat(text("#east .headline")).matches("0%\\s+the rollback waits"));
    assertThat(cluster.shards("east", "progress")).map(Double::valueOf).containsOnly(0.0);
    click("[data-action=pause]");
    eventually(() -> assertThat(text("#outcome")).contains("pause does not stop the rollback"));
    awaitCount(".about-unpaused-rollback.in-east", 1);
    assertThat(count(".about-paused, .shard.paused")).isZero();
    confirm("start", "calls off the rollback");
    eventually(() -> assertThat(text("#east")).contains(left.formatted(0, Cluster.SHARDS)));
  }

  @Test
  void aRollbackWithoutTheListNodeSaysSoAndCanBeCalledOff() {
    holdAllAtReady();
    cluster.kill("east-list-1");
    awaitCount(".is-bad.about-unserved.in-east", 1);
    click("#trust");
    confirm("rollback", "have no live list copy", "with one live copy.\nwest: 0");
    awaitCount("#east .shard.rolling_back", Cluster.SHARDS);
    awaitCount("#west .shard.idle", Cluster.SHARDS);
    assertThat(text("#audit")).contains("rollback --trust-list");
    assertThat(count("#trust:checked")).isZero();
    confirm("cutover", "their row copies take over");
    awaitCount("#east .shard.moved", Cluster.SHARDS);
  }

  @Test
  void aLimitIsSetAndNamedInTheAuditTrailAndBannersStandOverTheirSide() {
    open();
    awaitCount(".shard.idle", 2 * Cluster.SHARDS);
    browser.findElement(By.id("percent")).sendKeys("10\n");
    try {
      eventually(() -> assertThat(text("#outcome")).contains("east: limit 10%", "west: limit 10%"));
      eventually(
          () -> assertThat(text("#west [data-part=limit]")).isEqualToIgnoringCase("limit 10%"));
      cluster.admin("west").post("/v1/admin/migration/pause", "{}").is(202);
      eventually(() -> assertThat(text("#outcome")).isEqualTo("east: limit 10% is recorded"));
      eventually(() -> assertThat(text("#audit")).containsPattern("limit 10%\\s+all"));
      awaitCount(".about-paused.in-west", 1);
      assertThat(leftOf(".about-paused.in-west")).isCloseTo(leftOf("#west"), within(2.0));
      click("#east .shard:first-child");
      browser.findElement(By.id("percent")).sendKeys("\n");
      eventually(() -> assertThat(text("#outcome")).contains("not only the picked ones"));
    } finally {
      cluster.ask("limit", "{\"percent\":100}");
    }
  }

  @Test
  void failuresShowWhileControlHasNoLeader() {
    open();
    awaitCount(".shard.idle", 2 * Cluster.SHARDS);
    cluster.kill("east-log-1");
    cluster.kill("east-log-2");
    awaitCount(".about-silent.in-east", 1);
    eventually(() -> {
      cluster.east().get("/v1/users/1/feed").problem(503);
      assertThat(text(".about-failed-reads.in-east")).contains("100% of reads at one gateway");
      assertThat(text("figure.reads figcaption")).contains("east 100%");
      assertThat(text(".about-down.in-east")).contains("Start east-log-1, east-log-2");
    });
    assertThat(text("#east .alert")).endsWith("Start the nodes that are down.");
    click("#sign-out");
    assertThat(browser.getTitle()).isEqualTo("Feedshift");
  }

  @Test
  void aVerificationSaysThatItPassedAndAShortHistorySaysSo() {
    cluster.east().save(List.of(Events.checkin(Events.newId())));
    cluster.moveToRowStore();
    open();
    awaitCount(".shard.moved", 2 * Cluster.SHARDS);
    click("[data-action=verify]");
    eventually(() -> assertThat(text("#outcome")).contains("east: the verification has passed"));
    click("#span [value='86400']");
    eventually(() -> assertThat(text("figure.reads figcaption")).contains("knows nothing before"));
  }

  @Test
  void aNewLeadersFirstStatusRaisesNoAlarmAndTheWorstIncludesThePresent() {
    open();
    awaitCount("#findings .about-well", 2);
    // Both states last only a moment on a real cluster, so its real status is edited into them.
    Object shown =
        browser.executeScript(
            """
            const load = (name) => import(new URL(`dashboard/${name}.js`, location));
            const status = await (await load("api")).call("migration", {});
            const dc = new (await load("datacenter")).DataCenter("east");
            dc.takeStatus(status);
            dc.takeStatus({ ...status, shards: status.shards.map((shard) => ({ ...shard, live: [] })) });
            const sample = (time, phase, page_p99_ms) => ({ time, phase, page_p99_ms, lag_ms: 0 });
            dc.takeHistory({ now: 1000, step_ms: 1000, samples: [sample(0, "rollback", 175), sample(1000, "idle", 278)] });
            const plots = document.createElement("div");
            (await load("plot")).renderPlots(plots, [dc], 0);
            return (await load("findings")).findings(dc).map((it) => it.kind) + ": " + plots.textContent;
            """);
    assertThat((String) shown).startsWith("well: ").contains("278 ms, worst 278 ms");
  }

  @Test
  void aMomentsWaitForCopiesAndALaterMoveOnOneSideRaiseNoAlarm() {
    open();
    awaitCount(".shard.idle", 2 * Cluster.SHARDS);
    Object shown =
        browser.executeScript(
            """
            const load = (name) => import(new URL(`dashboard/${name}.js`, location));
            const [{ call }, { DataCenter }, { findings }, { renderPlots }] =
              await Promise.all(["api", "datacenter", "findings", "plot"].map(load));
            const status = await call("migration", {});
            const dcs = ["east", "west"].map((name) => new DataCenter(name));
            const realClock = performance.now;
            const warnings = [0, 1000, 3000].map((time) => {
              performance.now = () => time;
              const shards = status.shards.map((shard) => ({ ...shard, detail: "cutover needs two live row copies" }));
              dcs[0].takeStatus({ ...status, age_ms: 0, shards });
              return findings(dcs[0]).some((it) => it.kind === "slow-rows");
            });
            performance.now = realClock;
            const shortHistories = ["idle", "backfill"].map((phase) => {
              dcs[0].takeHistory({ now: 900_000, step_ms: 1000, samples: [{ time: 0, phase: "idle", lag_ms: 0 }] });
              dcs[1].takeHistory({ now: 900_000, step_ms: 1000, samples: [{ time: 800_000, phase, lag_ms: 0 }] });
              const plots = document.createElement("div");
              renderPlots(plots, dcs, 0);
              return plots.textContent.includes("knows nothing before");
            });
            return `${warnings}; ${shortHistories}`;
            """);
    assertThat(shown).isEqualTo("false,false,true; false,true");
  }

  @Test
  void aMismatchAStopAndFailingReadsAreUnmissable(@TempDir Path temp) throws IOException {
    long author = Events.newId();
    String feed = "/v1/users/" + author + "/posts";
    cluster.east().save(List.of(Events.review(author, FaultyListNode.TEXT)));
    int shard = Integer.parseInt(cluster.east().read(feed).header("Feedshift-Shard"));
    open();
    awaitCount("#findings .about-well", 2);
    try (var _ = new FaultyListNode(cluster, temp)) {
      cluster.ask("pause", "{}");
      cluster.ask("start", "{}");
      cluster.ask("resume", "{\"shards\":[" + shard + "]}");
      eventually(() ->
          assertThat(text(".is-bad.about-mismatch.in-east"))
              .contains("Shards " + shard + ":", "differs from"));
      awaitCount(".is-bad.about-stopped.in-east", 1);
      awaitCount(".about-paused", 2);
      assertThat(browser.getTitle()).contains("Copies differ", "Cutovers have stopped");
      click("[data-action=resume]");
      assertThat(text("#confirm")).contains("lifts the stop");
      click("#confirm-no");
    }
    awaitCount(".is-bad.about-unserved.in-east", 1);
    eventually(() -> {
      // Another gateway than the page's, whose failures must reach it through control.
      cluster.gateway("east", 2).get(feed).problem(503);
      assertThat(text(".is-bad.about-failed-reads.in-east")).contains("% of reads");
    });
    assertThat(text("#findings .in-east.is-good")).isEmpty();
    screenshot("failing");

    browser.navigate().refresh();
    eventually(() -> {
      assertThat(text("figure.reads figcaption")).contains("worst 100%");
      assertThat(count("figure.pages .phase-backfill")).isPositive();
      assertThat(count("figure.pages line.limit")).isOne();
    });
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 375, "height", 2400, "deviceScaleFactor", 1, "mobile", false));
    eventually(() ->
        assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
            .isLessThanOrEqualTo(375));
    String hidden =
        "const it = document.querySelector('.nodes'); return it.scrollHeight - it.clientHeight";
    assertThat(browser.executeScript(hidden)).isEqualTo(0L);
    screenshot("narrow");
  }

  @Test
  void oneLiveCopyShowsAndFinishWarnsOfItAllByKeyboard() {
    cluster.moveToRowStore();
    cluster.kill("east-row-1");
    cluster.kill("east-row-2");
    open();
    awaitCount(".is-bad.about-one-copy.in-east", 1);
    browser.findElement(By.cssSelector("[data-action=rollback]")).sendKeys(Keys.TAB);
    new Actions(browser)
        .sendKeys(Keys.ARROW_RIGHT, Keys.SPACE)
        .keyDown(Keys.SHIFT)
        .sendKeys(Keys.TAB, Keys.TAB)
        .keyUp(Keys.SHIFT)
        .sendKeys(Keys.ENTER)
        .perform();
    assertThat(text("#confirm[open]"))
        .contains("fewer than two live row copies.\neast: 1")
        .doesNotContain("west");
    new Actions(browser).sendKeys(Keys.ESCAPE).perform();
    awaitCount("#confirm[open]", 0);
    assertThat(cluster.shards("east", "goal")).containsOnly("row");
  }

  @Test
  void aWatchTokenWatchesAndPagesThroughTheAuditTrail() {
    String token =
        cluster.command("tokens", "add", "eyes", "--scope=watch").succeeded().out().strip();
    cluster.ask("pause", "{\"shards\":[1,3,5,7]}");
    for (int i = 0; i < 52; i++) {
      cluster.admin("east").post("/v1/admin/migration/finish", "{}").is(202);
    }
    eventually(() -> cluster.east().withToken(token).get("/v1/admin/token").ok());
    browser = openBrowser();
    browser.get(cluster.east().url() + "/");
    browser.get(browser.getCurrentUrl() + "/");
    signIn(token);
    eventually(() -> assertThat(text("#who")).contains("eyes", "can only watch"));
    assertThat(count("#commands[hidden]")).isOne();
    awaitCount("#audit tr", 20);
    assertThat(text("#audit tr:first-child")).contains("finish", "did nothing", "admin");
    click("#older");
    awaitCount("#audit tr", 40);
    click("#older");
    eventually(() -> assertThat(text("#audit")).containsPattern("east\\s+pause\\s+1,3,5,7"));

    cluster.command("tokens", "remove", "eyes").succeeded();
    eventually(() -> assertThat(text("#sign-in-error")).contains("the token is wrong"));
  }

  /** Left in the build folder, for people to look at. */
  private void screenshot(String name) throws IOException {
    Files.write(
        Shell.ROOT.resolve("system-tests/target/dashboard-" + name + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
  }

  private double leftOf(String selector) {
    String script = "return document.querySelector(arguments[0]).getBoundingClientRect().left";
    return ((Number) browser.executeScript(script, selector)).doubleValue();
  }

  private void holdAllAtReady() {
    cluster.ask("start", "{\"cutover\":false}");
    open();
    awaitCount(".shard.ready", 2 * Cluster.SHARDS);
    awaitCount(".about-hold", 2);
  }

  private void open() {
    browser = openBrowser();
    browser.get(cluster.east().url() + "/dashboard");
    signIn(cluster.adminToken());
  }
}
