package feedshift.simulation;

import feedshift.core.config.Dc;
import feedshift.simhost.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Posts, comments, edits and deletes marked texts, and orders purges. Whenever a data center says
 * that one is done, it searches every byte of that side's disks and archive for the texts deleted
 * before it.
 */
final class Purges {
  private static final long AUTHORS = 3_000_000;
  private static final Pattern MARK = Pattern.compile("secret-(\\d+)-");
  static final Http.Call START =
      new Http.Call("POST", "/v1/admin/purge/start", "admin", null, new byte[0]);
  static final Http.Call STATUS =
      new Http.Call("GET", "/v1/admin/purge", "admin", null, new byte[0]);

  /** The marks that were deleted before a purge was ordered. */
  private record Promise(Dc dc, long number, long events, Set<Integer> marks) {}

  private final Cluster cluster;
  private final App app;
  private final SplittableRandom random;
  private final List<List<String>> writes = new ArrayList<>();

  /** When each mark's delete was acknowledged, by the diary's clock. */
  private final Map<Integer, Long> deleted = new TreeMap<>();

  private final List<Promise> promises = new ArrayList<>();
  private boolean isRunning;
  private boolean ordersAtRandom;

  Purges(Cluster cluster) {
    this.cluster = cluster;
    app = new App(cluster);
    random = new SplittableRandom(cluster.world.seed());
  }

  static String text(int mark) {
    return "a secret-" + mark + "- of its author";
  }

  void start() {
    orderAtRandom();
    startWriting();
  }

  void startWriting() {
    isRunning = true;
    next();
  }

  void orderAtRandom() {
    ordersAtRandom = true;
  }

  void stopOrdering() {
    ordersAtRandom = false;
  }

  /** The writes since then may be on a lost data center alone, so no purge need cover them. */
  void doubtSince(long nanos) {
    deleted.values().removeIf(time -> time >= nanos);
  }

  void stop() {
    isRunning = false;
  }

  /** On a sound cluster: saves whatever is missing, and purges both data centers. */
  void finish() {
    app.save(Dc.EAST, writes.stream().flatMap(List::stream).toList());
    for (Dc dc : Dc.values()) {
      purge(cluster, app, dc);
      requireGone(dc, _ -> true);
    }
  }

  void purgeAndSearch(Dc dc) {
    Set<Integer> marks = Set.copyOf(deleted.keySet());
    purge(cluster, app, dc);
    requireGone(dc, marks::contains);
  }

  /** Orders a purge, and waits until it is done. */
  static void purge(Cluster cluster, App app, Dc dc) {
    cluster.diary.note(dc + ": purge");
    app.answer(dc, START);
    await(cluster, app, dc);
  }

  static void await(Cluster cluster, App app, Dc dc) {
    cluster.await(
        () -> {
          cluster.world.runFor(Duration.ofMillis(100));
          Http.Reply status = app.answer(dc, STATUS);
          cluster.claims.claimIfAskedBy(status.text(), dc);
          return isDone(status);
        },
        Duration.ofMinutes(5),
        () -> "the purge stands at " + app.answer(dc, STATUS).text());
  }

  static boolean isDone(Http.Reply status) {
    return status.status() == 200 && status.json().required("state").asString().equals("done");
  }

  /** Each mark that is in some file or object of a data center, with their names. */
  static Map<Integer, Set<String>> search(Cluster cluster, Dc dc) {
    Map<Integer, Set<String>> found = new TreeMap<>();
    BiConsumer<String, byte[]> search =
        (name, bytes) ->
            MARK.matcher(FileTexts.of(name, bytes))
                .results()
                .forEach(mark ->
                    found
                        .computeIfAbsent(Integer.parseInt(mark.group(1)), _ -> new TreeSet<>())
                        .add(name));
    for (int node : cluster.nodes(dc)) {
      SimDisk disk = cluster.world.disk(node);
      disk.files()
          .forEach(path -> search.accept(cluster.name(node) + "/" + path, disk.content(path)));
      cluster.archive.keys().stream()
          .filter(key -> key.contains("/" + cluster.name(node) + "/"))
          .forEach(key -> search.accept(key, cluster.archive.object(key)));
    }
    return found;
  }

  private void next() {
    if (!isRunning) {
      return;
    }
    Dc dc = random.nextInt(3) == 0 ? Dc.WEST : Dc.EAST;
    if (cluster.absences.isInService(dc)) {
      act(dc);
    }
    cluster.world.after(Duration.ofMillis(random.nextInt(150)), this::next);
  }

  private void act(Dc dc) {
    switch (random.nextInt(ordersAtRandom ? 0 : 1, 24)) {
      case 0 -> order(dc);
      case 1, 2, 3, 4, 5, 6, 7, 8 -> write(dc);
      default -> cluster.send(app.gateway(dc), STATUS, status -> check(dc, status));
    }
  }

  /**
   * The delete or close follows a little later, so that the texts reach files that it is not in.
   */
  private void write(Dc dc) {
    int mark = writes.size();
    long author = AUTHORS + mark;
    List<String> events =
        List.of(
            mark % 3 == 2
                ? app.comment(author, 1, AUTHORS, 1, text(mark))
                : app.review(author, 1, text(mark)),
            app.edit(author, 2, 1, text(mark).repeat(3)),
            mark % 4 == 3 ? app.close(author, 3) : app.delete(author, 3, 1));
    writes.add(events);
    save(
        dc,
        events.subList(0, 2),
        () ->
            save(
                cluster.orEast(random.nextBoolean() ? dc : dc.other()),
                events.subList(2, 3),
                () -> deleted.put(mark, cluster.diary.nanos())));
  }

  private void save(Dc dc, List<String> events, Runnable onSaved) {
    cluster.send(
        app.gateway(dc),
        App.write(events),
        reply -> {
          if (reply.status() == 200 && isRunning && cluster.absences.isInService(dc)) {
            onSaved.run();
          }
        });
  }

  boolean hasOrdered(Dc dc) {
    return promises.stream().anyMatch(promise -> promise.dc == dc);
  }

  /** Sends the order once, whatever becomes of it. */
  void order(Dc dc) {
    cluster.diary.note(dc + ": purge");
    Set<Integer> marks = Set.copyOf(deleted.keySet());
    cluster.send(
        app.gateway(dc),
        START,
        reply -> {
          if (reply.status() == 202) {
            cluster.diary.count("purges ordered among faults", 1);
            promises.add(
                new Promise(
                    dc,
                    reply.json().required("number").asLong(),
                    reply.json().required("events").asLong(),
                    marks));
          }
        });
  }

  private void check(Dc dc, Http.Reply status) {
    if (!isRunning || !isDone(status) || !cluster.absences.isInService(dc)) {
      return;
    }
    for (Promise promise : promises.reversed()) {
      if (promise.dc == dc
          && promise.number <= status.json().required("number").asLong()
          && promise.events <= status.json().required("events").asLong()) {
        cluster.diary.count("searches among faults", 1);
        requireGone(dc, mark -> promise.marks.contains(mark) && deleted.containsKey(mark));
        return;
      }
    }
  }

  private void requireGone(Dc dc, Predicate<Integer> isDue) {
    search(cluster, dc)
        .forEach((mark, files) -> {
          if (isDue.test(mark)) {
            throw new AssertionError("the purge is done, but text " + mark + " is in " + files);
          }
        });
  }
}
