package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

@ExtendWith(SharedCluster.class)
class DashboardIT {
  private final Cluster cluster;
  private ChromeDriver browser;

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
    assertThat(text("#audit")).contains("cutover", "via east-gateway-1 via west-gateway-");
    click("[data-action=finish]");
    assertThat(text("#confirm")).contains("frees the list copies", "west: 2");
    click("#confirm-no");
    confirm("rollback", "east: 2", "west: 2");
    awaitCount(".shard.idle", 2 * Cluster.SHARDS);
    assertThat(text("#audit tr:first-child")).contains("rollback");
    assertThat(text("#audit tr:nth-child(3)")).contains("cutover");

    cluster.partition();
    cluster.kill("east-row-2");
    eventually(
        () -> assertThat(text("#west .alert")).contains("No news from west", "last known state"));
    eventually(() -> assertThat(text("#east .node.down")).contains("east-row-2"));
    click("[data-action=pause]");
    eventually(() ->
        assertThat(text("#outcome"))
            .contains("east: pause is recorded", "west: pause was not sent"));
    cluster.heal();
    awaitCount(".stale", 0);

    // All that the console may hold is the 403 and 503 answers that this test provoked.
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .map(LogEntry::getMessage)
        .allMatch(
            message -> message.contains("status of 403") || message.contains("status of 503"));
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
  }

  @Test
  void startAfterAReloadLeavesAHoldAlone() {
    holdAllAtReady();
    click("[data-action=start]");
    eventually(() -> assertThat(text("#outcome")).contains("east: start did nothing", "Cut over"));
    assertThat(cluster.shards("east", "goal")).containsOnly("ready");
  }

  private void holdAllAtReady() {
    cluster.ask("start", "{\"cutover\":false}");
    open();
    awaitCount(".shard.ready", 2 * Cluster.SHARDS);
  }

  private void open() {
    browser = openBrowser();
    browser.get(cluster.east().url() + "/dashboard");
    signIn(cluster.adminToken());
  }

  private void confirm(String action, String... shown) {
    click("[data-action=" + action + "]");
    assertThat(text("#confirm[open]")).contains(shown);
    click("#confirm-yes");
  }

  private void signIn(String token) {
    browser.findElement(By.id("token")).sendKeys(token + "\n");
  }

  private void click(String selector) {
    awaitCount("[aria-busy=true]", 0);
    awaitCount(selector, 1);
    browser.findElement(By.cssSelector(selector)).click();
  }

  /** Read in one step, since the page replaces elements as it refreshes. */
  private String text(String selector) {
    return (String)
        browser.executeScript(
            "return document.querySelector(arguments[0])?.innerText ?? ''", selector);
  }

  private void awaitCount(String selector, int count) {
    eventually(() ->
        assertThat(browser.findElements(By.cssSelector(selector))).as(selector).hasSize(count));
  }

  private static ChromeDriver openBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1440,1200",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium will not start as root otherwise
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
        options);
  }

  private static File onPath(String program) {
    Optional<File> found =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(folder -> new File(folder, program))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(found.isPresent(), program + " is not on PATH");
    return found.orElseThrow();
  }
}
