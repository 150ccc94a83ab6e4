package feedshift.cli.transfer;

import feedshift.cli.console.Failure;
import feedshift.cli.console.ProgressLine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads files one after another, and cuts their events into requests within a gateway's limits. */
final class EventBatches implements Closeable {
  static final Path STANDARD_INPUT = Path.of("-");

  private static final int MAX_EVENTS = 5000;
  private static final int BATCH_BYTES = 2 << 20;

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

  EventBatches(List<Path> files, boolean idsAreExact) {
    this(files, idsAreExact, true);
  }

  private EventBatches(List<Path> files, boolean idsAreExact, boolean areSent) {
    for (Path file : files) {
      if (!file.equals(STANDARD_INPUT) && (!Files.exists(file) || Files.isDirectory(file))) {
        throw Failure.usage(file + " is not a file");
      }
    }
    this.files = files.iterator();
    this.idsAreExact = idsAreExact;
    this.areSent = areSent;
    namesFiles = files.size() > 1;
    totalBytes =
        canBeReadTwice(files) ? files.stream().mapToLong(file -> file.toFile().length()).sum() : 0;
  }

  static boolean canBeReadTwice(List<Path> files) {
    return files.stream()
        .allMatch(file -> !file.equals(STANDARD_INPUT) && Files.isRegularFile(file));
  }

  /** Reads files to their end, without sending them anywhere. */
  static BackupCheck scan(List<Path> files, boolean idsAreExact) throws IOException {
    try (EventBatches batches = new EventBatches(files, idsAreExact, false);
        ProgressLine progress = new ProgressLine()) {
      while (!batches.next().isEmpty()) {
        progress.show(batches.bar() + "checking");
      }
      return batches.check;
    }
  }

  static boolean isFull(int events, long bytes) {
    return events >= MAX_EVENTS || bytes >= BATCH_BYTES;
  }

  /** The next batch, which is empty at the end. The events before a flaw are given out first. */
  List<InputEvent> next() throws IOException {
    List<InputEvent> batch = new ArrayList<>();
    while (batch.isEmpty() && failure == null && (open != null || files.hasNext())) {
      fill(batch, open == null ? openNext() : open);
    }
    if (batch.isEmpty() && failure != null) {
      throw failure;
    }
    return batch;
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
      for (long bytes = 0; !isFull(batch.size(), bytes); ) {
        InputEvent event = file.reader.next();
        if (event == null) {
          close();
          break;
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

  private OpenFile openNext() throws IOException {
    Path path = files.next();
    boolean isStandardInput = path.equals(STANDARD_INPUT);
    String name = isStandardInput ? "standard input" : path.toString();
    InputFile in = new InputFile(path);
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
