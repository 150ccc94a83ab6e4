package feedshift.log.identity;

import feedshift.runtime.ByteReader;
import feedshift.runtime.DamagedData;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Archived;
import feedshift.runtime.archive.ObjectStore.Source;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads cells of archived time files, and remembers the latest answers. Files never change, so a
 * request that ran out of time goes on from there when it is sent again. Safe on any thread.
 */
final class ArchivedCells {
  private static final int BYTES_PER_ANSWER = 128;

  /** A request has at most this many events. */
  private static final int LEAST_ANSWERS = 10_000;

  private static final byte[] NO_CELL = new byte[0];

  private record Key(String file, long time, long key) {}

  private final OldIdentities.Remote remote;
  private final long mostAnswers;
  private final LinkedHashMap<Key, byte[]> answers = new LinkedHashMap<>(16, 0.75f, true);

  ArchivedCells(OldIdentities.Remote remote, long memory) {
    this.remote = remote;
    mostAnswers = Math.max(LEAST_ANSWERS, memory / BYTES_PER_ANSWER);
  }

  /** Reads one file's cells, best in their order. One thread at a time may use it. */
  final class Reader {
    private final TimeFile file;
    private final TimeFile.Reader pages;
    private int pagesRead;

    /** Many lookups take fewer calls in large blocks than page by page. */
    Reader(TimeFile file, int lookups) {
      this.file = file;
      Archive archive = remote.archive();
      var copy = new Archive.Copy(remote.folder() + "/" + file.name(), file.bytes(), file.hash());
      Source source =
          lookups > 4 * archive.blocksOf(copy) ? archive.forScans(copy) : archive.forLookups(copy);
      pages =
          file
          .new Reader((position, into, offset, length) -> {
            source.read(position, into, offset, length);
            pagesRead++;
          });
    }

    int pagesRead() {
      return pagesRead;
    }

    /**
     * The cell, which is empty if there is none. Throws {@link Archived} if it needs the archive's
     * threads, and otherwise {@link DamagedData} for a damaged copy.
     */
    ByteReader get(long time, long key) {
      Key wanted = new Key(file.name(), time, key);
      byte[] cell = recall(wanted);
      if (cell == null) {
        ByteReader read = pages.get(time, key);
        cell =
            read == null
                ? NO_CELL
                : Arrays.copyOfRange(
                    read.array(), read.position(), read.position() + read.remaining());
        remember(wanted, cell);
      }
      return new ByteReader(cell);
    }
  }

  private synchronized byte @Nullable [] recall(Key key) {
    return answers.get(key);
  }

  private synchronized void remember(Key key, byte[] cell) {
    answers.put(key, cell);
    if (answers.size() > mostAnswers) {
      answers.pollFirstEntry();
    }
  }
}
