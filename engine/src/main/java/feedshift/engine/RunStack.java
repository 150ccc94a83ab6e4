package feedshift.engine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The newest version's runs, oldest first, with their positions. The store's lock guards it. */
final class RunStack {
  private final List<Run> runs;

  /**
   * Entry n is the newest position whose content is exactly the first n runs, or null between runs
   * that were appended or saved together.
   */
  private final List<byte @Nullable []> positions;

  private final Versions versions;
  private byte[] basePosition;

  RunStack(Manifest.State saved) {
    runs = new ArrayList<>(saved.files());
    positions = new ArrayList<>(Collections.nCopies(runs.size() + 1, saved.position()));
    if (runs.size() > 1) {
      Collections.fill(positions.subList(1, runs.size()), null);
    }
    basePosition = saved.basePosition();
    versions = new Versions(runs);
  }

  Versions versions() {
    return versions;
  }

  List<Run> runs() {
    return runs;
  }

  void append(List<Run> added, byte[] position) {
    for (Run run : added) {
      if (runs.contains(run)) {
        throw new IllegalArgumentException("a run is appended once");
      }
      if (!(run instanceof MemoryRun && run.bytes() == 0)) {
        runs.add(run);
        positions.add(null);
      }
    }
    positions.set(runs.size(), position);
    versions.add(runs);
  }

  /** Puts the top run's memtable, which has grown, in that run's place. */
  void extend(MemtableRun grown, byte[] position) {
    runs.set(runs.size() - 1, grown);
    positions.set(runs.size(), position);
    versions.add(runs);
  }

  /** Replaces neighbouring runs with their sum, which is dropped if it is empty. */
  void replace(List<Run> inputs, Run merged) {
    int at = Collections.indexOfSubList(runs, inputs);
    List<Run> result = merged.bytes() == 0 ? List.of() : List.of(merged);
    runs.subList(at, at + inputs.size()).clear();
    runs.addAll(at, result);
    positions.subList(at + result.size(), at + inputs.size()).clear();
    versions.replace(inputs, result);
  }

  /** How many runs at the bottom are files. Only those can be durable. */
  int leadingFiles() {
    int count = 0;
    while (count < runs.size() && runs.get(count) instanceof FileRun) {
      count++;
    }
    return count;
  }

  /** The leading files, less any whose companion from the same append is still in memory. */
  int durableFiles() {
    int count = leadingFiles();
    while (positions.get(count) == null) {
      count--;
    }
    return count;
  }

  Manifest.State durableState() {
    int count = durableFiles();
    return new Manifest.State(
        FileRun.among(runs.subList(0, count)),
        Objects.requireNonNull(positions.get(count)),
        count == 0 ? new byte[0] : basePosition());
  }

  /** A position through which all that was appended is summed up in the oldest run, or empty. */
  private byte[] basePosition() {
    basePosition = Objects.requireNonNullElse(positions.get(1), basePosition);
    return basePosition;
  }

  /** What the runs in memory take, less so much of what memtables do. */
  long memoryBytes(long freeForMemtables) {
    long bytes = 0;
    long inMemtables = 0;
    for (Run run : runs) {
      bytes += run instanceof FileRun ? 0 : run.bytes();
      inMemtables += run instanceof MemtableRun ? run.bytes() : 0;
    }
    return bytes - Math.min(inMemtables, freeForMemtables);
  }

  void close() {
    runs.clear();
    versions.close();
  }
}
