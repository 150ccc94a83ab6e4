package feedshift.consensus.segment;

import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the editor of a log has noted of its progress. Entries that come back from a peer or from
 * the archive may lack the edits, so the log deletes the note before it stores any. Safe on any
 * thread.
 */
public final class EditNote {
  private static final Logger LOG = LoggerFactory.getLogger(EditNote.class);
  private static final Saved NONE = new Saved(0, new byte[0]);

  /** Stands for a file whose content is not known. */
  private static final Saved IN_DOUBT = new Saved(Long.MAX_VALUE, new byte[0]);

  /** The note speaks of no entry after {@code lastIndex}. */
  record Saved(long lastIndex, byte[] content) {}

  private final SmallFile<Saved> file;
  private volatile Saved saved;
  private volatile long generation;

  EditNote(Disk folder) {
    file = new SmallFile<>(folder, "edit-note", 1, Codec.of(Saved.class));
    try {
      saved = Objects.requireNonNullElse(file.read(), NONE);
    } catch (DamagedData e) {
      LOG.warn("The log will be searched for deleted texts again: {}", e.getMessage());
      saved = IN_DOUBT;
    }
  }

  /** Empty if there is no note. */
  public byte[] content() {
    return saved.content();
  }

  /** Rises whenever earlier edits may have been undone. */
  public long generation() {
    return generation;
  }

  /** Durably notes work that began in a generation, unless that has ended. */
  public synchronized void save(long ofGeneration, long lastIndex, byte[] content) {
    if (ofGeneration == generation) {
      // A write that fails may take effect all the same.
      saved = new Saved(Math.max(lastIndex, saved.lastIndex()), saved.content());
      Saved next = new Saved(lastIndex, content);
      file.replaceDurably(next);
      saved = next;
    }
  }

  /** Call before an entry is appended. The log may have lost it since it was edited. */
  void appending(long index) {
    if (index <= saved.lastIndex()) {
      forget();
    }
  }

  public synchronized void forget() {
    generation++;
    if (saved.lastIndex() > 0) {
      saved = IN_DOUBT;
      file.disk().delete(file.name());
      file.disk().sync();
      saved = NONE;
    }
  }
}
