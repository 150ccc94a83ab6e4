package feedshift.cli;

import feedshift.cli.EventBatches.Batch;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Sends batches side by side. Their order is of no account, since answers follow from the set. */
final class Importer {
  private static final int CONFLICTS_NAMED = 20;

  private final List<Gateways> senders;
  private final Gateways admin;
  private long saved;
  private long duplicates;
  private long conflicts;
  private final TreeSet<Long> firstConflictLines = new TreeSet<>();
  private volatile @Nullable RuntimeException failure;
  private long failedLine = Long.MAX_VALUE;

  /** Each sender has one request in flight at a time. {@code admin} restores an export's rivals. */
  Importer(List<Gateways> senders, Gateways admin) {
    this.senders = senders;
    this.admin = admin;
  }

  /** Stops at the first invalid event, but goes on past conflicts and fails at the end. */
  void run(EventBatches batches, Runnable onProgress) throws IOException, InterruptedException {
    try (Rivals rivals = new Rivals()) {
      sendAll(batches, rivals, onProgress);
      if (failure != null) {
        throw failure;
      }
      for (Batch batch : rivals.settle(this::conflictOn)) {
        send(admin, "/v1/admin/restore", batch).stream()
            .forEach(line -> conflictOn(batch.lines()[line]));
      }
    }
    throwIfConflicts();
  }

  private void sendAll(EventBatches batches, Rivals rivals, Runnable onProgress)
      throws IOException, InterruptedException {
    Semaphore free = new Semaphore(senders.size());
    try (ExecutorService threads = Executors.newFixedThreadPool(senders.size())) {
      for (int turn = 0; ; turn = (turn + 1) % senders.size()) {
        Batch batch = batches.next();
        free.acquire();
        if (batch == null || failure != null) {
          break;
        }
        Gateways sender = senders.get(turn);
        threads.execute(() -> {
          try {
            rivals.note(batch, send(sender, "/v1/events", batch), this::conflictOn);
            onProgress.run();
          } catch (RuntimeException e) {
            fail(batch, e);
          } catch (InterruptedException e) {
            fail(batch, Failure.failed("interrupted"));
          } finally {
            free.release();
          }
        });
      }
    }
  }

  /** Returns the indexes of the batch's lines on which a conflicting event starts. */
  private BitSet send(Gateways gateways, String path, Batch batch) throws InterruptedException {
    return gateways.post(
        path,
        "application/x-ndjson",
        batch.body(),
        answer -> tally(batch, answer.status(), answer.json()));
  }

  synchronized boolean sawNoEvent() {
    return saved + duplicates + conflicts == 0;
  }

  synchronized String summary() {
    return String.format(Locale.ROOT, "%,d saved, %,d duplicates", saved, duplicates)
        + (conflicts == 0 ? "" : ", " + conflicts + " conflicts");
  }

  private synchronized BitSet tally(Batch batch, int status, JsonNode answer) {
    if (status != 200 && status != 409) {
      String where =
          answer.has("line")
              ? "line "
                  + batch.lines()[Math.min(answer.path("line").asInt(), batch.lines().length) - 1]
              : "lines " + batch.lines()[0] + " to " + batch.lines()[batch.lines().length - 1];
      // The gateway counts positions within the request, which would only mislead here.
      String detail = Gateways.detail(answer).replaceFirst("^event \\d+:? ", "");
      throw Failure.failed("%s: %s (status %d)".formatted(where, detail, status));
    }
    saved += answer.path("saved").asLong(0);
    duplicates += answer.path("duplicates").asLong(0);
    BitSet refused = new BitSet();
    if (status == 409) {
      int[] starts = batch.eventStarts();
      answer.path("conflicts").forEach(position -> refused.set(starts[position.asInt()]));
    }
    return refused;
  }

  private synchronized void conflictOn(long line) {
    conflicts++;
    firstConflictLines.add(line);
    if (firstConflictLines.size() > CONFLICTS_NAMED) {
      firstConflictLines.pollLast();
    }
  }

  private synchronized void fail(Batch batch, RuntimeException cause) {
    if (batch.lines()[0] < failedLine) {
      failedLine = batch.lines()[0];
      failure = cause;
    }
  }

  private synchronized void throwIfConflicts() {
    if (conflicts > 0) {
      throw Failure.failed(
          "the (actor, id) on line%s %s%s was saved before with other content; every other event is saved"
              .formatted(
                  conflicts == 1 ? "" : "s",
                  firstConflictLines.stream()
                      .map(String::valueOf)
                      .collect(Collectors.joining(", ")),
                  conflicts > CONFLICTS_NAMED
                      ? " and " + (conflicts - CONFLICTS_NAMED) + " more"
                      : ""));
    }
  }
}
