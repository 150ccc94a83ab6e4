package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** The manual's example of a search index, which is killed again and again while posts change. */
@UsesSharedCluster
@Timeout(240)
class SearchIndexIT {
  private static final int ROUNDS = 6;

  @TempDir Path temp;
  private final Cluster cluster;
  private final String word = "dosa" + Events.newId();
  private final Set<String> expected = new TreeSet<>();

  SearchIndexIT(Cluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void itMissesNoChangeThroughCrashesAndChangesOfDataCenter() throws Exception {
    for (int round = 0; round < ROUNDS; round++) {
      Process indexer = follow(round % 2 == 0 ? cluster.east() : cluster.west());
      try {
        saveChanges();
        assertThat(indexer.waitFor(150L * round, TimeUnit.MILLISECONDS)).isFalse();
      } finally {
        indexer.destroyForcibly().waitFor();
      }
    }

    followUntilRight();
  }

  @Test
  void itFollowsTakedownsAndTheirEndAndLeavesCommentsOut() throws Exception {
    long author = Events.newId();
    ObjectNode shownFirst = Events.review(author, word);
    ObjectNode hiddenFirst = Events.review(author, word);
    cluster
        .west()
        .save(List.of(shownFirst, hiddenFirst, Events.about(hiddenFirst, "hide", author)));
    expected.add(author + ":" + Events.id(shownFirst));
    followUntilRight();

    ObjectNode comment = Events.about(hiddenFirst, "comment", author).put("text", "plain");
    cluster
        .west()
        .save(
            List.of(
                comment,
                Events.about(comment, "edit", author).put("text", word),
                Events.about(shownFirst, "hide", author),
                Events.about(hiddenFirst, "unhide", author)));
    expected.clear();
    expected.add(author + ":" + Events.id(hiddenFirst));
    followUntilRight();
  }

  private void followUntilRight() throws Exception {
    Process indexer = follow(cluster.west());
    try {
      while (!found().equals(expected)) {
        assertThat(indexer.waitFor(200, TimeUnit.MILLISECONDS)).isFalse();
      }
    } finally {
      indexer.destroyForcibly().waitFor();
    }
  }

  /** Of every four posts, one keeps the word, one gains it, one loses it and one is deleted. */
  private void saveChanges() {
    List<ObjectNode> events = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      long author = Events.newId();
      ObjectNode post = Events.review(author, i % 4 == 1 ? "plain" : "best " + word);
      switch (i % 4) {
        case 1 -> events.add(Events.about(post, "edit", author).put("text", word));
        case 2 -> events.add(Events.about(post, "edit", author).put("text", "plain"));
        case 3 -> events.add(Events.about(post, "delete", author));
        default -> {}
      }
      events.add(post);
      if (i % 4 < 2) {
        expected.add(author + ":" + Events.id(post));
      }
    }
    cluster.east().save(events);
  }

  private Set<String> found() {
    return new TreeSet<>(Shell.run(script("find", word)).succeeded().out().lines().toList());
  }

  private Process follow(Gateway gateway) throws IOException {
    ProcessBuilder builder = script("follow").redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("FEEDSHIFT_URL", gateway.url().toString());
    builder.environment().put("FEEDSHIFT_TOKEN", cluster.adminToken());
    return builder.start();
  }

  private ProcessBuilder script(String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            "python3",
            Shell.ROOT.resolve("docs/search/index.py").toString(),
            temp.resolve("index.db").toString());
    builder.command().addAll(List.of(arguments));
    return builder;
  }
}
