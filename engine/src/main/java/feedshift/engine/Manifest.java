package feedshift.engine;

import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Names the files that a restart resumes from. It holds a reference to every file that the copy on
 * disk may name. The store's lock guards all but {@link #write} and {@link #saved}.
 */
final class Manifest {
  /** Files, oldest first, and the position of the last run they hold. */
  record State(List<FileRun> files, byte[] position) {
    boolean isSameAs(State other) {
      return files.equals(other.files) && Arrays.equals(position, other.position);
    }
  }

  record Entry(String name, long bytes) {}

  record Stored(List<Entry> files, byte[] position) {}

  private static final String NAME = "manifest";
  private static final int VERSION = 1;
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  private final StoreFolder folder;
  private final SmallFile<Stored> file;
  private final List<FileRun> held = new ArrayList<>();
  private volatile State saved = new State(List.of(), new byte[0]);

  Manifest(StoreFolder folder) {
    this.folder = folder;
    file = new SmallFile<>(folder, NAME, VERSION, CODEC);
  }

  /** Opens the named files, and only then deletes what an earlier store left unfinished. */
  State load() {
    Stored stored = Objects.requireNonNullElse(file.read(), new Stored(List.of(), new byte[0]));
    List<String> present = folder.list();
    for (Entry entry : stored.files()) {
      if (!present.contains(entry.name())) {
        throw new DamagedData(entry.name() + " is missing");
      }
      held.add(FileRun.open(folder, entry.name()));
      if (held.getLast().bytes() != entry.bytes()) {
        throw new DamagedData(entry.name() + " is not the file that the manifest names");
      }
    }
    if (present.contains(NAME)) {
      // The last store may have ended between its rename and its sync.
      folder.sync();
    }
    folder.keepOnly(stored.files().stream().map(Entry::name).toList());
    folder.delete(NAME + ".new");
    saved = new State(List.copyOf(held), stored.position());
    return saved;
  }

  /** Writes the first manifest of a folder that no store has open. */
  static void create(Disk folder, Stored stored) {
    new SmallFile<>(folder, NAME, VERSION, CODEC).replaceDurably(stored);
  }

  State saved() {
    return saved;
  }

  /** Comes before a write, since even a failed one may have taken effect. */
  void hold(State state) {
    for (FileRun run : state.files()) {
      if (!held.contains(run)) {
        run.retain();
        held.add(run);
      }
    }
  }

  void write(State state) {
    List<Entry> entries =
        state.files().stream().map(run -> new Entry(run.name(), run.bytes())).toList();
    file.replaceDurably(new Stored(entries, state.position()));
  }

  void markSaved(State state) {
    saved = state;
    held.stream().filter(run -> !state.files().contains(run)).forEach(FileRun::release);
    held.retainAll(state.files());
  }

  void close() {
    markSaved(new State(List.of(), saved.position()));
  }
}
