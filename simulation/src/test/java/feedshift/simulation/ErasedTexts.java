package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Holds a cluster to its word: whenever a status says that a purge is done, no file or object of
 * that data center has a {@link Purges#text} that was deleted before the purge was ordered. Only
 * {@link #checkExport} runs the world.
 */
final class ErasedTexts {
  static final Http.Call EXPORT =
      new Http.Call("GET", "/v1/admin/export", "admin", null, new byte[0]);

  private record Promise(Dc dc, long number, long events, Set<Integer> marks) {}

  private final Cluster cluster;
  private final Set<Integer> deleted = new TreeSet<>();
  private final List<Promise> promises = new ArrayList<>();

  ErasedTexts(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Call it once the delete of a text's post is acknowledged. */
  void deleted(int mark) {
    deleted.add(mark);
  }

  /** Call it before {@link Purges#START} is sent, and give the result the answer. */
  Consumer<Http.Reply> ordering(Dc dc) {
    Set<Integer> marks = Set.copyOf(deleted);
    return reply -> {
      if (reply.status() == 202) {
        promises.add(new Promise(dc, field(reply, "number"), field(reply, "events"), marks));
      }
    };
  }

  /** Searches all files if this answer to {@link Purges#STATUS} ends a purge, and says if so. */
  boolean checkIfDone(Dc dc, Http.Reply status) {
    List<Promise> kept = keptBy(dc, status);
    if (!kept.isEmpty()) {
      Set<Integer> due = marksOf(kept);
      Purges.search(cluster, dc)
          .forEach((mark, files) -> {
            if (due.contains(mark)) {
              throw new AssertionError("the purge is done, but text " + mark + " is in " + files);
            }
          });
    }
    return !kept.isEmpty();
  }

  /** Takes a new export, which must lack the texts that the status calls erased. */
  void checkExport(App app, Dc dc, Http.Reply status) {
    Http.Reply export = app.answer(dc, EXPORT);
    assertThat(export.status()).isEqualTo(200);
    String lines = export.text();
    assertThat(marksOf(keptBy(dc, status))).noneMatch(mark -> lines.contains(Purges.text(mark)));
  }

  private List<Promise> keptBy(Dc dc, Http.Reply status) {
    return !Purges.isDone(status)
        ? List.of()
        : promises.stream()
            .filter(it ->
                it.dc == dc
                    && it.number <= field(status, "number")
                    && it.events <= field(status, "events"))
            .toList();
  }

  private static Set<Integer> marksOf(List<Promise> kept) {
    Set<Integer> marks = new TreeSet<>();
    kept.forEach(promise -> marks.addAll(promise.marks));
    return marks;
  }

  private static long field(Http.Reply reply, String name) {
    return reply.json().required(name).asLong();
  }
}
