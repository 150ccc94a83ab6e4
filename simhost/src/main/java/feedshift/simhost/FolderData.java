package feedshift.simhost;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A folder's entries. Like a journal, it keeps some prefix of its unsynced changes. */
final class FolderData implements Stored {
  private final Map<String, Stored> entries = new TreeMap<>();
  private final Map<String, Stored> durable = new TreeMap<>();
  private final List<Consumer<Map<String, Stored>>> unsynced = new ArrayList<>();

  @Nullable Stored get(String name) {
    return entries.get(name);
  }

  List<String> names() {
    return List.copyOf(entries.keySet());
  }

  void change(Consumer<Map<String, Stored>> change) {
    change.accept(entries);
    unsynced.add(change);
  }

  void sync() {
    unsynced.forEach(change -> change.accept(durable));
    unsynced.clear();
  }

  void collectFiles(String prefix, Map<String, FileData> into) {
    entries.forEach((name, stored) -> {
      switch (stored) {
        case FileData file -> into.put(prefix + name, file);
        case FolderData folder -> folder.collectFiles(prefix + name + "/", into);
      }
    });
  }

  @Override
  public long size() {
    return entries.values().stream().mapToLong(Stored::size).sum();
  }

  @Override
  public FolderData copy() {
    FolderData copy = new FolderData();
    entries.forEach((name, stored) -> copy.entries.put(name, stored.copy()));
    copy.durable.putAll(copy.entries);
    return copy;
  }

  @Override
  public void powerLoss(RandomGenerator random) {
    unsynced.subList(random.nextInt(unsynced.size() + 1), unsynced.size()).clear();
    sync();
    entries.clear();
    entries.putAll(durable);
    entries.values().forEach(stored -> stored.powerLoss(random));
  }
}
