package feedshift.runtime.archive;

import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.archive.ObjectStore.Source;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One node's files in an object store. A file's key ends in a hash of its content, so no upload
 * ever replaces other content, and an old disk's references stay good. A file keeps its key when
 * texts are erased from it. Safe on any thread.
 *
 * <p>Only {@link #threads} reach the store. On any other thread a call throws {@link Archived}, so
 * an archive that hangs can hold up nothing else.
 */
public final class Archive {
  private static final int MOST_TASKS = 64;
  private static final int MOST_BLOCK_BYTES = 1 << 20;
  private static final int COPY_BYTES = 1 << 20;

  /** Together these leave two of a store's eight threads to the look-ups that writes wait for. */
  private static final int MOST_UPLOADS = 4;

  private static final int MOST_EDITS = 2;
  private static final String VISIT = "visit";
  private static final String PARENT = "../";
  private static final Pattern KEY = Pattern.compile("(.+)\\.([0-9a-f]{16})");

  /** An archived file, with the hash that ends its key. */
  public record Copy(String name, long size, long hash) {}

  /** Whether this node may overwrite objects. A copy of its cluster has the same keys. */
  public enum Ownership {
    UNKNOWN,
    OWNED,
    FOREIGN
  }

  @SuppressWarnings("ThreadLocalUsage") // a simulation has many nodes on one thread
  private final ThreadLocal<Boolean> mayWait = ThreadLocal.withInitial(() -> false);

  private final Host host;
  private final ObjectStore store;
  private final String prefix;
  private final ReadCache cache;
  private final int blockBytes;
  private final AtomicInteger tasks = new AtomicInteger();
  private final Executor uploadThreads = new LimitedExecutor(threads(), MOST_UPLOADS);
  private final Executor editThreads = new LimitedExecutor(threads(), MOST_EDITS);
  private final Counter bytes;
  private final AtomicLong damageCount = new AtomicLong();
  private final Map<String, Long> failedUploads = new ConcurrentHashMap<>();
  private volatile Ownership ownership = Ownership.OWNED;
  private volatile BooleanSupplier isStillOwned = () -> true;
  private volatile Supplier<String> obstacle = () -> "";
  private volatile Supplier<List<String>> neighbors = List::of;
  private volatile List<Long> visits = List.of();
  private long lastVisit;

  /** The prefix starts every key of this node, and its last part is the node's name. */
  public Archive(Host host, ObjectStore store, String prefix) {
    this.host = host;
    this.store = store;
    this.prefix = prefix;
    cache = new ReadCache(Math.min(host.heapBytes() / 16, 64 << 20));
    blockBytes = Math.clamp(host.heapBytes() / 256, 512, MOST_BLOCK_BYTES);
    bytes =
        Counter.builder()
            .name("feedshift_archive_bytes_total")
            .help("Bytes that went to and from the archive")
            .labelNames("direction")
            .withoutExemplars()
            .register(host.metrics());
  }

  /** See {@link ObjectStore#location}. */
  public String location() {
    return store.location();
  }

  public Ownership ownership() {
    return ownership;
  }

  public boolean isOwned() {
    return ownership == Ownership.OWNED;
  }

  public void setOwnership(Ownership ownership) {
    this.ownership = ownership;
  }

  /** Why work that needs the ownership may wait for ever, or empty. */
  public String obstacle() {
    return obstacle.get();
  }

  public void learnObstacleFrom(Supplier<String> source) {
    obstacle = source;
  }

  /** The source names all nodes that keep their files in this archive. */
  public void learnNeighborsFrom(Supplier<List<String>> source) {
    neighbors = source;
  }

  /** Each overwrite asks first, since another cluster or mount may have come since the verdict. */
  public void confirmOwnershipBy(BooleanSupplier check) {
    isStillOwned = check;
  }

  /** Reads an object whose key has no hash. Throws {@link DamagedData} if it is missing. */
  byte[] readSmall(String name, int size) {
    requireOwnThread(name);
    byte[] content = new byte[size];
    store.read(pathOf(name), 0, content, 0, size);
    return content;
  }

  /** Writes such an object by one of the store's methods, and does not read it back. */
  void putSmall(String name, byte[] content, ObjectStore.Put how) {
    requireOwnThread(name);
    try {
      how.put(store, pathOf(name), Source.of(content), content.length);
    } catch (UncheckedIOException e) {
      failedUploads.put(name, host.nanoTime());
      throw e;
    }
    failedUploads.remove(name);
  }

  /** How often a read has found an object missing or damaged. */
  public long damageCount() {
    return damageCount.get();
  }

  /** Runs tasks that may use the archive. If too many wait, a task runs without that right. */
  public Executor threads() {
    return task -> {
      if (tasks.incrementAndGet() > MOST_TASKS) {
        tasks.decrementAndGet();
        host.background().execute(task);
        return;
      }
      store
          .threads()
          .execute(() -> {
            mayWait.set(true);
            try {
              task.run();
            } finally {
              mayWait.set(false);
              tasks.decrementAndGet();
            }
          });
    };
  }

  /** A share of the {@link #threads}, for tasks that upload or fetch a whole segment. */
  public Executor uploadThreads() {
    return uploadThreads;
  }

  /** Another share, for tasks that rewrite one. */
  public Executor editThreads() {
    return editThreads;
  }

  /** Starts work on its usual threads, and again on the archive's if it turns out to need them. */
  public <T> CompletableFuture<T> retrying(
      Executor usual, Function<Executor, CompletableFuture<T>> work) {
    return work.apply(usual)
        .exceptionallyCompose(failure ->
            Archived.isCauseOf(failure)
                ? work.apply(threads())
                : CompletableFuture.failedFuture(failure));
  }

  /** Uploads a file, reads all of it back, and returns only if that gave the same bytes. */
  public Copy put(String name, Source content, long size) {
    return put(name, content, size, ObjectStore::put);
  }

  private Copy put(String name, Source content, long size, ObjectStore.Put how) {
    requireOwnThread(name);
    Copy copy = new Copy(name, size, hashOf(content, size));
    upload(copy, copy.hash(), () -> how.put(store, keyOf(copy), content, size));
    return copy;
  }

  /**
   * The same for a node that is not the owner. The file may hold texts that the owner has erased,
   * so the node leaves a new mark of its visit. It does that before the upload in case it crashes,
   * and again afterwards in case the owner has searched meanwhile.
   */
  public Copy putAsVisitor(String name, Source content, long size) {
    markVisit();
    try {
      return put(name, content, size, ObjectStore::putInOrder);
    } finally {
      markVisit();
    }
  }

  /** Two uploads of one key at once would spoil each other. */
  private synchronized void markVisit() {
    lastVisit = Bytes.mix(Bytes.mix(lastVisit, host.node()), host.wallMillis());
    new Notice(this, VISIT).put(lastVisit);
  }

  /** Looks for the marks that {@link #putAsVisitor} has left among the objects of any node. */
  public void readVisits() {
    visits =
        neighbors.get().stream()
            .map(node -> new Notice(this, ofNode(node, VISIT)).read(1))
            .filter(Objects::nonNull)
            .map(mark -> mark[0])
            .toList();
  }

  /** What {@link #readVisits} found last. */
  public List<Long> visits() {
    return visits;
  }

  /**
   * Uploads a file under a hash of the caller's, which no content may share that cannot stand for
   * it. That can overwrite other bytes, so only the owner may do it.
   */
  public void put(Copy copy, Source content) {
    requireOwnThread(copy.name());
    long hash = hashOf(content, copy.size());
    if (!isOwned() || !isStillOwned.getAsBoolean()) {
      throw new UncheckedIOException(new IOException("this node does not own " + keyOf(copy)));
    }
    upload(copy, hash, () -> store.putInOrder(keyOf(copy), content, copy.size()));
  }

  /**
   * Like {@link #put}, but under a copy's present key. The content must serve its readers as well,
   * and the caller must keep it until this returns, since a failure may leave the copy damaged.
   */
  public void replace(Copy copy, Source content) {
    try {
      put(copy, content);
    } finally {
      cache.clear();
    }
  }

  /** The copy in a folder whose key follows another's, or the first one. Null at the end. */
  public @Nullable Copy next(String folder, @Nullable Copy previous) {
    requireOwnThread(folder);
    String path = pathOf(folder);
    String after = previous == null ? path + "/" : keyOf(previous);
    while (true) {
      List<ObjectStore.Listed> page = store.list(path, after);
      if (page.isEmpty()) {
        return null;
      }
      for (ObjectStore.Listed object : page) {
        var key = KEY.matcher(object.key().substring(path.length()));
        if (key.matches()) {
          return new Copy(
              folder + key.group(1), object.size(), HexFormat.fromHexDigitsToLong(key.group(2)));
        }
      }
      after = page.getLast().key();
    }
  }

  /** Whether the store has a copy's last byte. In a large folder, a listing costs far more. */
  public boolean has(Copy copy) {
    try {
      uncached(copy).read(copy.size() - 1, new byte[1], 0, 1);
      return true;
    } catch (DamagedData missing) {
      return false;
    }
  }

  /** Whether some node has the very bytes of this copy under another hash. */
  public boolean anyNodeHas(Copy copy, long hashInKey) {
    return neighbors.get().stream()
        .map(node -> new Copy(ofNode(node, copy.name()), copy.size(), hashInKey))
        .anyMatch(other -> has(other) && hasContent(other, hashOf(uncached(copy), copy.size())));
  }

  /** All copies of a file in a folder, whatever their hashes. */
  public List<Copy> copiesOf(String name) {
    String folder = name.substring(0, name.lastIndexOf('/'));
    List<Copy> copies = new ArrayList<>();
    for (Copy copy = next(folder, new Copy(name, 0, 0));
        copy != null && copy.name().equals(name);
        copy = next(folder, copy)) {
      copies.add(copy);
    }
    return copies;
  }

  /** See {@link ObjectStore#dropUnfinished}. */
  public void dropUnfinished(String folder) {
    requireOwnThread(folder);
    store.dropUnfinished(pathOf(folder));
  }

  /** See {@link ObjectStore#hasOldVersions}. */
  public boolean hasOldVersions(String folder) {
    requireOwnThread(folder);
    return store.hasOldVersions(pathOf(folder));
  }

  private void upload(Copy copy, long hash, Runnable put) {
    String name = copy.name();
    long size = copy.size();
    try {
      put.run();
      bytes.labelValues("up").inc(size);
      if (!hasHash(copy, hash)) {
        throw new UncheckedIOException(
            new IOException(keyOf(copy) + " differs from what was uploaded"));
      }
    } catch (UncheckedIOException e) {
      failedUploads.put(name, host.nanoTime());
      throw e;
    }
    failedUploads.remove(name);
  }

  /** Whether the last upload of some file failed, within a time. Its owner may have dropped it. */
  public boolean hasFailedUpload(Duration within) {
    long now = host.nanoTime();
    failedUploads.values().removeIf(failedAt -> now - failedAt > within.toNanos());
    return !failedUploads.isEmpty();
  }

  /** Reads the whole copy from the store, and compares its hash. */
  public boolean isIntact(Copy copy) {
    return hasHash(copy, copy.hash());
  }

  /** Whether a copy's content has a hash. If not, that does not count as damage. */
  public boolean hasContent(Copy copy, long hash) {
    requireOwnThread(copy.name());
    try {
      return hashOf(uncached(copy), copy.size()) == hash;
    } catch (DamagedData missing) {
      return false;
    }
  }

  private boolean hasHash(Copy copy, long hash) {
    boolean isIntact = hasContent(copy, hash);
    if (!isIntact) {
      reportDamage();
    }
    return isIntact;
  }

  /** A reader has found bytes that fail their checksum. They must not stay in the cache. */
  public void reportDamage() {
    damageCount.incrementAndGet();
    cache.clear();
  }

  /** Reads straight from the store. The bytes are not checked. */
  public Source uncached(Copy copy) {
    return (position, into, offset, length) -> {
      requireOwnThread(copy.name());
      store.read(keyOf(copy), position, into, offset, length);
      bytes.labelValues("down").inc(length);
    };
  }

  /** Reads and caches just what is asked for. The bytes are not checked. */
  public Source forLookups(Copy copy) {
    return (position, into, offset, length) ->
        System.arraycopy(part(copy, position, length), 0, into, offset, length);
  }

  /** How many calls {@link #forScans} takes for a whole copy. */
  public long blocksOf(Copy copy) {
    return Math.ceilDiv(copy.size(), blockBytes);
  }

  /** Reads and caches large blocks. The bytes are not checked. */
  public Source forScans(Copy copy) {
    return (position, into, offset, length) -> {
      for (int done = 0; done < length; ) {
        long start = (position + done) / blockBytes * blockBytes;
        byte[] block = part(copy, start, (int) Math.min(blockBytes, copy.size() - start));
        int skipped = (int) (position + done - start);
        int count = Math.min(length - done, block.length - skipped);
        System.arraycopy(block, skipped, into, offset + done, count);
        done += count;
      }
    };
  }

  private byte[] part(Copy copy, long position, int length) {
    requireOwnThread(copy.name());
    ReadCache.Part part = new ReadCache.Part(keyOf(copy), position, length);
    byte[] content = cache.get(part);
    if (content == null) {
      content = new byte[length];
      uncached(copy).read(position, content, 0, length);
      cache.put(part, content);
    }
    return content;
  }

  /** The name by which this node reaches a file or folder of another node. */
  public static String ofNode(String node, String name) {
    return PARENT + node + "/" + name;
  }

  /** The other node to which a name leads, or empty if it is one of this node's own. */
  public static String nodeOf(String name) {
    return name.startsWith(PARENT)
        ? name.substring(PARENT.length(), name.indexOf('/', PARENT.length()))
        : "";
  }

  public String pathOf(String name) {
    return name.startsWith(PARENT)
        ? prefix.substring(0, prefix.lastIndexOf('/') + 1) + name.substring(PARENT.length())
        : prefix + "/" + name;
  }

  public String keyOf(Copy copy) {
    return pathOf(copy.name()) + "." + HexFormat.of().toHexDigits(copy.hash());
  }

  /** Throws {@link Archived} unless this thread may wait for the store. */
  public void requireOwnThread(String name) {
    if (!mayWait.get()) {
      throw new Archived(name);
    }
  }

  private long hashOf(Source content, long size) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    byte[] buffer = new byte[(int) Math.min(size, Math.min(COPY_BYTES, 4L * blockBytes))];
    for (long position = 0; position < size; position += buffer.length) {
      int length = (int) Math.min(buffer.length, size - position);
      content.read(position, buffer, 0, length);
      digest.update(buffer, 0, length);
    }
    return Bytes.getLong(digest.digest(), 0);
  }
}
