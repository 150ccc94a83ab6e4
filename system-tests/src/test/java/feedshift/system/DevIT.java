package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code feedshift dev} from the release archive. */
class DevIT {
  @TempDir static Path unpacked;
  private static Path launcher;
  private static DevServer shared;

  @TempDir Path temp;

  @BeforeAll
  static void start() throws IOException {
    launcher = Shell.unpackArchive(unpacked);
    shared = new DevServer(launcher, unpacked);
  }

  @AfterAll
  static void stop() {
    shared.close();
  }

  @Nested
  class Reads extends ReadsIT {
    Reads() {
      super(shared);
    }
  }

  @Nested
  class Writes extends WritesIT {
    Writes() {
      super(shared);
    }
  }

  @Test
  void keepsItsDataTokenAndSessionsThroughAKill() throws IOException {
    Town town = new Town();
    String token;
    String session;
    try (DevServer first = new DevServer(launcher, temp, "--dir", "my data")) {
      token = first.adminToken();
      session = first.east().save(town.next(400)).session();
      first.kill();
    }
    try (DevServer second = new DevServer(launcher, temp, "--dir", "my data")) {
      assertThat(second.adminToken()).isEqualTo(token);
      second.east().withSession(session).get("/v1/users/1/feed").ok();
      second.east().save(town.next(50));
      town.awaitIn(second);
      Shell.run(launcher, "purge", "--wait", "--dir", temp.resolve("my data")).succeeded();
    }
  }

  @Test
  void takesATokenThatAnEarlierStartReplaced() throws IOException {
    for (String token : List.of("one", "two", "one")) {
      try (DevServer dev = new DevServer(launcher, temp, "--dir", "data", "--token", token)) {
        dev.east().write(Events.checkin(1)).ok();
        dev.east()
            .withToken(token.equals("one") ? "two" : "one")
            .get("/v1/users/1/feed")
            .problem(401);
      }
    }
  }

  @Test
  void leavesNothingBehindWithoutAFolder() throws IOException {
    try (DevServer dev = new DevServer(launcher, temp)) {
      dev.east().write(Events.checkin(1)).ok();
      assertThat(temp).isNotEmptyDirectory();
    }
    assertThat(temp).isEmptyDirectory();
  }

  @Test
  void importAndExportFindItByItsFolder() throws IOException {
    Town town = new Town();
    List<String> lines = town.next(300).stream().map(Object::toString).toList();
    Path events = Files.write(temp.resolve("events.ndjson"), lines);
    Path from = temp.resolve("from");
    Path to = temp.resolve("to");
    try (var _ = new DevServer(launcher, temp, "--dir", from);
        DevServer target = new DevServer(launcher, temp, "--dir", to)) {
      Shell.run(launcher, "import", "--dir", from, "--dc", "east", events).succeeded();
      Shell.Result export = Shell.run(launcher, "export", "--dir", from, "--dc", "east");
      Files.writeString(events, export.succeeded().out());
      Shell.run(launcher, "import", "--dir", to, "--dc", "east", events).succeeded();
      town.awaitIn(target);
    }
  }

  @Test
  void saysWhatItLacks() {
    Gateway admin = shared.admin("east");
    assertThat(admin.post("/v1/admin/migration/rollback", "{}").problem(409).toString())
        .contains("no list store");
    assertThat(admin.get("/v1/admin/migration?dc=west").problem(400).toString())
        .contains("only data center");
  }

  @Test
  void namesEachMistake() throws IOException {
    Shell.run(launcher, "dev", "--port", shared.east().url().getPort()).failed(1, "in use");
    Shell.run(launcher, "dev", "--port", 70_000).failed(2, "--port");
    Shell.run(launcher, "dev", "--port", 0, "--token", "two words").failed(2, "--token");
    Path file = Files.writeString(temp.resolve("cluster.json"), "{}");
    Shell.run(launcher, "dev", "--port", 0, "--dir", temp).failed(2, "another cluster");
    assertThat(file).hasContent("{}");
    Path busy = temp.resolve("busy");
    try (var _ = new DevServer(launcher, temp, "--dir", busy)) {
      Shell.run(launcher, "dev", "--port", 0, "--dir", busy).failed(1, "in use");
    }
  }
}
