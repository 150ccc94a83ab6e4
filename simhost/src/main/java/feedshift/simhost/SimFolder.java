package feedshift.simhost;

import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A folder by its path, as on a real disk: it names whatever is there now. */
record SimFolder(Volume volume, List<String> path) implements Disk {
  @Override
  public Disk folder(String name) {
    synchronized (volume) {
      if (data().get(name) == null) {
        create(name, new FolderData());
        sync();
      }
      return new SimFolder(volume, Stream.concat(path.stream(), Stream.of(name)).toList());
    }
  }

  @Override
  public List<String> list() {
    synchronized (volume) {
      return data().names();
    }
  }

  @Override
  public DiskFile open(String name) {
    synchronized (volume) {
      if (data().get(name) == null) {
        create(name, new FileData());
      }
      if (data().get(name) instanceof FileData file) {
        return new SimFile(volume, file);
      }
      throw Volume.failure(name + " is a folder");
    }
  }

  @Override
  public void delete(String name) {
    change(entries -> entries.remove(name));
  }

  @Override
  public void rename(String from, String to) {
    synchronized (volume) {
      Stored moved = data().get(from);
      if (moved == null) {
        throw Volume.failure("no such file: " + from);
      }
      change(entries -> {
        entries.remove(from);
        entries.put(to, moved);
      });
    }
  }

  @Override
  public void sync() {
    synchronized (volume) {
      volume.beforeSync();
      data().sync();
    }
  }

  @Override
  public long freeBytes() {
    return volume.freeBytes();
  }

  private void create(String name, Stored stored) {
    change(entries -> entries.put(name, stored));
  }

  private void change(Consumer<Map<String, Stored>> change) {
    synchronized (volume) {
      volume.beforeChange();
      data().change(change);
    }
  }

  private FolderData data() {
    return volume.resolve(path);
  }
}
