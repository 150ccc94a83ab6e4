package feedshift.simhost;

import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.archive.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;

/** An object store in memory, which all nodes share and which can fail in each way. */
public final class SimObjectStore {
  /** What becomes of calls. */
  public enum State {
    UP,
    DOWN,
    /** Uploads are acknowledged, and not stored. */
    DROPS_WRITES,
    /** Uploads are acknowledged, and stored with a wrong byte. */
    GARBLES_WRITES,
    /** Every read has a wrong byte, though the objects are whole. */
    GARBLES_READS,
    /** Every object seems to be missing, as in the wrong bucket. */
    HIDES_OBJECTS
  }

  private final TreeMap<String, byte[]> objects = new TreeMap<>();
  private final Map<String, Set<Integer>> readers = new TreeMap<>();
  private State state = State.UP;
  private Duration delay = Duration.ofMillis(2);
  private String location = "first";
  private String garbledKey = "";
  private int readsInThisTask;
  private int mostReadsInATask;

  public void setState(State state) {
    this.state = state;
  }

  /** How long each task that uses the store waits before it runs. */
  public void setDelay(Duration delay) {
    this.delay = delay;
  }

  /** The most reads that one task has made since the last call. Each takes time on a real store. */
  public int takeMostReadsInATask() {
    int most = mostReadsInATask;
    mostReadsInATask = 0;
    return most;
  }

  /** The nodes that have read each key since the last call. */
  public Map<String, Set<Integer>> takeReaders() {
    Map<String, Set<Integer>> taken = new TreeMap<>(readers);
    readers.clear();
    return taken;
  }

  /** Nodes that start from now on find these objects, in a store of another name. */
  public void moveTo(String newLocation, Map<String, byte[]> copied) {
    location = newLocation;
    objects.putAll(copied);
  }

  public List<String> keys() {
    return List.copyOf(objects.keySet());
  }

  public int size(String key) {
    return object(key).length;
  }

  public void damage(String key, int position) {
    object(key)[position] ^= -1;
  }

  /** As {@link State#GARBLES_READS}, for one object alone. */
  public void garbleReadsOf(String key) {
    garbledKey = key;
  }

  public void delete(String key) {
    objects.remove(key);
  }

  public byte[] object(String key) {
    return Objects.requireNonNull(objects.get(key), key);
  }

  /** The store as one run of a node sees it. */
  public ObjectStore connect(Host host) {
    Loop loop = host.newLoop("archive");
    String connectedTo = location;
    return new ObjectStore() {
      @Override
      public void put(String key, Source content, long size) {
        requireUp();
        byte[] bytes = new byte[Math.toIntExact(size)];
        content.read(0, bytes, 0, bytes.length);
        if (state == State.GARBLES_WRITES) {
          bytes[bytes.length / 2] ^= -1;
        }
        if (state != State.DROPS_WRITES) {
          objects.put(key, bytes);
        }
      }

      @Override
      public void putIfAbsent(String key, Source content, long size) {
        requireUp();
        if (!objects.containsKey(key)) {
          put(key, content, size);
        }
      }

      @Override
      public void read(String key, long position, byte[] into, int offset, int length) {
        requireUp();
        readers.computeIfAbsent(key, _ -> new TreeSet<>()).add(host.node());
        mostReadsInATask = Math.max(mostReadsInATask, ++readsInThisTask);
        byte[] bytes = objects.get(key);
        if (bytes == null || position + length > bytes.length || state == State.HIDES_OBJECTS) {
          throw new DamagedData(key + " is missing");
        }
        System.arraycopy(bytes, (int) position, into, offset, length);
        if (state == State.GARBLES_READS || key.equals(garbledKey)) {
          into[offset + length / 2] ^= -1;
        }
      }

      @Override
      public List<Listed> list(String folder, String after) {
        requireUp();
        String next = objects.higherKey(after);
        return next != null && next.startsWith(folder + "/") && state != State.HIDES_OBJECTS
            ? List.of(new Listed(next, size(next)))
            : List.of();
      }

      @Override
      public String location() {
        return connectedTo;
      }

      @Override
      public Executor threads() {
        return task ->
            loop.execute(() ->
                loop.schedule(
                    delay,
                    () -> {
                      readsInThisTask = 0;
                      task.run();
                    }));
      }
    };
  }

  private void requireUp() {
    if (state == State.DOWN) {
      throw Volume.failure("the archive is down");
    }
  }
}
