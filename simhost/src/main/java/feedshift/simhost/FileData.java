package feedshift.simhost;

import feedshift.runtime.DamagedData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's bytes, with enough history to lose what was not synced. */
final class FileData implements Stored {
  private static final int SECTOR = 512;

  /** A copy of a range, which writes keep current. */
  record Mapping(int position, byte[] bytes) {}

  /** A write, or a truncation to {@code position} if nothing was written. */
  private record Change(int position, byte @Nullable [] written, byte[] replaced, int sizeBefore) {}

  private final List<Change> unsynced = new ArrayList<>();
  private final List<Mapping> mappings = new ArrayList<>();

  /** Bytes that a failed sync has given up. They can be read until the power is lost. */
  private final BitSet neverSaved = new BitSet();

  private boolean failsNextSync;
  private byte[] bytes = new byte[0];
  private int size;
  private long badFrom;
  private long badTo;

  @Override
  public synchronized long size() {
    return size;
  }

  synchronized void read(long position, byte[] into, int offset, int length) {
    if (length == 0) {
      return;
    }
    if (position + length > size) {
      throw new DamagedData("the file ends early");
    }
    if (Math.max(position, badFrom) < Math.min(position + length, badTo)) {
      throw Volume.failure("Input/output error");
    }
    System.arraycopy(bytes, (int) position, into, offset, length);
  }

  synchronized void failReads(long from, long to) {
    badFrom = from;
    badTo = to;
  }

  synchronized void write(int position, byte[] written) {
    unsynced.add(new Change(position, written, held(position, position + written.length), size));
    put(position, written, 0, written.length);
    if (position <= badFrom && badTo <= position + written.length) {
      failReads(0, 0); // a disk replaces a bad sector when it is written
    }
  }

  synchronized void truncate(int newSize) {
    if (newSize < size) {
      unsynced.add(new Change(newSize, null, held(newSize, size), size));
      resize(newSize);
    }
  }

  synchronized void failNextSync() {
    failsNextSync = true;
  }

  /** As on Linux, a failure is reported once, and the next sync does not try those bytes again. */
  synchronized void sync() {
    boolean fails = failsNextSync;
    failsNextSync = false;
    for (Change change : unsynced) {
      byte[] written = change.written();
      if (written != null) {
        neverSaved.set(change.position(), change.position() + written.length, fails);
      }
    }
    unsynced.clear();
    if (fails) {
      throw Volume.failure("Input/output error");
    }
  }

  synchronized Mapping map(int position, int length) {
    Mapping mapping = new Mapping(position, new byte[length]);
    read(position, mapping.bytes(), 0, length);
    mappings.add(mapping);
    return mapping;
  }

  /** A heap segment cannot be closed, so a use after this reads rubbish instead of throwing. */
  synchronized void unmap(Mapping mapping) {
    mappings.remove(mapping);
    Arrays.fill(mapping.bytes(), (byte) 0xdb);
  }

  synchronized void damage(int position, int length) {
    byte[] flipped = held(position, position + length);
    for (int i = 0; i < flipped.length; i++) {
      flipped[i] = (byte) ~flipped[i];
    }
    put(position, flipped, 0, flipped.length);
  }

  @Override
  public synchronized FileData copy() {
    FileData copy = new FileData();
    copy.put(0, bytes, 0, size);
    return copy;
  }

  @Override
  public synchronized void powerLoss(RandomGenerator random) {
    mappings.clear();
    for (Change change : unsynced.reversed()) {
      put(change.position(), change.replaced(), 0, change.replaced().length);
      resize(change.sizeBefore());
    }
    neverSaved.stream().filter(at -> at < size).forEach(at -> bytes[at] = 0);
    neverSaved.clear();
    // Some changes survive whole, and the rest are lost, cut short, or kept in any order.
    int whole = random.nextBoolean() ? 0 : random.nextInt(unsynced.size() + 1);
    boolean anyOrder = random.nextInt(3) == 0;
    for (int i = 0; i < unsynced.size(); i++) {
      Change change = unsynced.get(i);
      byte[] written = change.written();
      if (written == null) {
        if (i < whole || (anyOrder && random.nextBoolean())) {
          resize(Math.min(size, change.position()));
        }
      } else if (i < whole) {
        put(change.position(), written, 0, written.length);
      } else if (anyOrder) {
        putSomeSectors(change.position(), written, random);
      } else if (i == whole && random.nextBoolean()) {
        put(change.position(), written, 0, random.nextInt(written.length + 1));
      }
    }
    unsynced.clear();
  }

  private void putSomeSectors(int position, byte[] written, RandomGenerator random) {
    int at = 0;
    while (at < written.length) {
      int length = Math.min(written.length - at, SECTOR - (position + at) % SECTOR);
      if (random.nextBoolean()) {
        put(position + at, written, at, length);
      }
      at += length;
    }
  }

  private byte[] held(int from, int to) {
    return Arrays.copyOfRange(bytes, Math.min(from, size), Math.min(to, size));
  }

  private void put(int position, byte[] from, int offset, int length) {
    if (length == 0) {
      return;
    }
    resize(Math.max(size, position + length));
    System.arraycopy(from, offset, bytes, position, length);
    for (Mapping mapping : mappings) {
      int start = Math.max(position, mapping.position());
      int end = Math.min(position + length, mapping.position() + mapping.bytes().length);
      if (start < end) {
        System.arraycopy(bytes, start, mapping.bytes(), start - mapping.position(), end - start);
      }
    }
  }

  private void resize(int newSize) {
    if (newSize > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
    } else if (newSize < size) {
      Arrays.fill(bytes, newSize, size, (byte) 0);
    }
    size = newSize;
  }
}
