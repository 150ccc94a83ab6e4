package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

@ExtendWith(SharedCluster.class)
class BackupIT {
  @TempDir Path temp;

  @Test
  void anExportRestoresIntoAnEmptyClusterOfTheUnpackedArchive(Cluster source) throws IOException {
    Town town = new Town();
    source.east().save(town.next(200));
    source.west().save(town.next(200));
    town.awaitIn(source);
    String exported = source.command("export").succeeded().out();
    Path backup = Files.write(temp.resolve("backup.ndjson.gz"), Events.gzip(exported));

    SharedCluster.makeRoom();
    try (Cluster restored = new Cluster(Shell.unpackArchive(temp), temp.resolve("new cluster"))) {
      restored.up().command("import", backup).succeeded();
      assertThat(restored.command("import", backup).succeeded().out()).contains("0 saved");
      town.awaitIn(restored);
      eventually(() ->
          assertThat(
                  restored
                      .command("export", "--dc", "west")
                      .succeeded()
                      .out()
                      .lines()
                      .sorted()
                      .toList())
              .isEqualTo(exported.lines().sorted().toList()));
      restored.moveToRowStore();
      town.check(restored.west());
    }
  }

  @Test
  void anImportNamesTheLineOfABadEvent(Cluster cluster) throws IOException {
    long user = Events.newId();
    String lines =
        Events.checkin(user) + "\r\n\r\n" + Events.review(user, "too good").put("rating", 6);
    cluster
        .command("import", Files.writeString(temp.resolve("bad.ndjson"), lines))
        .failed(1, "line 3", "rating");
  }

  @Test
  void anImportExplainsFilesThatAreNotNdjson(Cluster cluster) throws IOException {
    ObjectNode event = Events.checkin(Events.newId());
    Path file = temp.resolve("events");
    cluster
        .command("import", Files.writeString(file, "\n" + event + event))
        .failed(1, "line 2: must start on a line of its own");
    cluster
        .command("import", Files.writeString(file, "[" + event + "]"))
        .failed(1, "line 1: is an array", "jq -c");
    assertThat(cluster.command("import", Files.writeString(file, "")).succeeded().err())
        .contains("holds no events");
  }
}
