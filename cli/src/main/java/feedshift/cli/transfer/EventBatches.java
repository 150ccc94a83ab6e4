package feedshift.cli.transfer;

import feedshift.cli.console.Failure;
import feedshift.cli.console.ProgressLine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads files one after another, and cuts their events into requests within a gateway's limits. */
final class EventBatches implements Batches, Closeable {
  private static final int MAX_EVENTS = 5000;
  private static final int BATCH_BYTES = 2 << 20;

  /** How long an event from a pipe waits for others to share its request. */
  private static final Duration LINGER = Duration.ofMillis(200);

  /** Has seen the whole input once {@link #next} has returned an empty batch. */
  final BackupCheck check = new BackupCheck();

  private record OpenFile(InputFile in, long size, EventReader reader, RoundedIds ids) {}

  private final Iterator<Path> files;
  private final boolean namesFiles;
  private final boolean idsAreExact;
  private final boolean areSent;
  private final long totalBytes;
  private long bytesOfEarlierFiles;
  private volatile long bytesRead;
  private @Nullable OpenFile open;
  private @Nullable Failure failure;
  private volatile @Nullable InputFile latest;
  private volatile boolean isStopped;

  EventBatches(List<Path> files, boolean idsAreExact) {
    this(files, idsAreExact, true);
  }

  private EventBatches(List<Path> files, boolean idsAreExact, boolean areSent) {
    for (Path file : files) {
      if (!file.equals(InputFile.STANDARD_INPUT)
          && (!Files.exists(file) || Files.isDirectory(file))) {
        throw Failure.usage(file + " is not a file");
      }
    }
    this.files = files.iterator();
    this.idsAreExact = idsAreExact;
    this.areSent = areSent;
    namesFiles = files.size() > 1;
    totalBytes =
        files.stream().anyMatch(InputFile::isPipe)
            ? 0
            : files.stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** Reads files to their end, without sending them anywhere. */
  static BackupCheck scan(List<Path> files, boolean idsAreExact) throws IOException {
    return scan(files, idsAreExact, _ -> {});
  }

  static BackupCheck scan(List<Path> files, boolean idsAreExact, Consumer<InputEvent> onEvent)
      throws IOException {
    try (EventBatches batches = new EventBatches(files, idsAreExact, false);
        ProgressLine progress = new ProgressLine()) {
      for (List<InputEvent> batch = batches.next(); !batch.isEmpty(); batch = batches.next()) {
        batch.forEach(onEvent);
        progress.show(batches.bar() + "checking");
      }
      return batches.check;
    }
  }

  static Failure stoppedEarly() {
    return Failure.failed("the import was stopped before the end of its input; run it again");
  }

  static boolean isFull(int events, long bytes) {
    return events >= MAX_EVENTS || bytes >= BATCH_BYTES;
  }

  /** The events before a flaw are given out first. */
  @Override
  public List<InputEvent> next() throws IOException {
    List<InputEvent> batch = new ArrayList<>();
    while (batch.isEmpty() && failure == null && (open != null || files.hasNext())) {
      if (isStopped && (open == null || !open.in.isLive())) {
        throw stoppedEarly();
      }
      fill(batch, open == null ? openNext() : open);
    }
    if (batch.isEmpty() && failure != null) {
      throw failure;
    }
    return batch;
  }

  /** All that was read from an open pipe is still given out, since nothing else may have it. */
  @Override
  public void stop(boolean drains) {
    isStopped = true;
    InputFile file = latest;
    if (file != null) {
      file.end(drains);
    }
  }

  boolean isStopped() {
    return isStopped;
  }

  /** A progress bar and a space, or nothing if the input's size is unknown. Thread-safe. */
  String bar() {
    return totalBytes == 0 ? "" : ProgressLine.bar((double) bytesRead / totalBytes) + " ";
  }

  @Override
  public void close() throws IOException {
    if (open != null) {
      bytesOfEarlierFiles += open.size;
      open.in.close();
      open = null;
    }
  }

  private void fill(List<InputEvent> batch, OpenFile file) throws IOException {
    int beforeSuspects = 0;
    // Only whole events count, since a torn line can bare the digits of a string.
    boolean looksRounded = false;
    try {
      long dueNanos = 0;
      for (long bytes = 0; !isFull(batch.size(), bytes); ) {
        InputEvent event = batch.isEmpty() ? file.reader.next() : nextBy(dueNanos, file);
        if (event == null) {
          if (file.reader.hasEnded()) {
            close();
          }
          break;
        }
        if (batch.isEmpty()) {
          dueNanos = System.nanoTime() + LINGER.toNanos();
        }
        check.note(event);
        batch.add(event);
        bytes += event.json().length;
        beforeSuspects += file.ids.hasSuspects() ? 0 : 1;
        looksRounded = file.ids.lookRounded();
      }
    } catch (Failure flaw) {
      failure = flaw;
    }
    if (looksRounded) {
      batch.subList(beforeSuspects, batch.size()).clear();
      failure = file.ids.refusal();
    }
    if (totalBytes > 0 && open != null) {
      bytesRead = bytesOfEarlierFiles + file.in.position();
    }
  }

  /** A check sends nothing, so it has no reason to hurry. */
  private @Nullable InputEvent nextBy(long dueNanos, OpenFile file) {
    return areSent && file.in.isLive()
        ? file.reader.next(() -> file.in.isReadyBy(dueNanos))
        : file.reader.next();
  }

  private OpenFile openNext() throws IOException {
    Path path = files.next();
    boolean isStandardInput = path.equals(InputFile.STANDARD_INPUT);
    String name = isStandardInput ? "standard input" : path.toString();
    InputFile in = new InputFile(path);
    latest = in;
    if (isStopped) {
      in.end(false);
    }
    GzipDamage damage = areSent ? in.findDamage() : null;
    RoundedIds ids = new RoundedIds(idsAreExact);
    check.nextFile(name);
    open =
        new OpenFile(
            in,
            path.toFile().length(),
            new EventReader(in.content(), damage, namesFiles ? name : "", check::note, ids),
            ids);
    return open;
  }
}
