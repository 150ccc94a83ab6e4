package feedshift.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells an export's rivals, different contents that were saved under one identity, from real
 * conflicts. A refused event is a rival if an export wrote it, and also wrote an accepted event of
 * the same input with its identity. A pipe cannot be read twice, so the accepted identities and the
 * refused events wait in temporary files.
 */
final class Rivals implements Closeable {
  private static final Pattern EXPORTED_START =
      Pattern.compile("\\{\"id\":\"(\\d{1,19})\",\"actor\":\"(\\d{1,19})\",");
  private static final int LONGEST_START = 64;
  private static final int HEAP_PER_EVENT = 200;

  /** Refused events are settled in rounds of this size, each with one pass over the accepted. */
  private static final long ROUND_BYTES = 16 << 20;

  /** Its order keeps a hash set quick when ids are chosen to collide. */
  private record Identity(long id, long actor) implements Comparable<Identity> {
    @Override
    public int compareTo(Identity other) {
      return id != other.id ? Long.compare(id, other.id) : Long.compare(actor, other.actor);
    }
  }

  /** Saves a batch of rivals. */
  interface Restorer {
    void restore(List<InputEvent> batch) throws InterruptedException;
  }

  /** Takes a refused event whose identity no accepted event has. */
  interface OnUnmatched {
    void take(InputEvent event) throws IOException;
  }

  private final boolean goesOn;
  private final Spool accepted = new Spool();
  private Spool held = new Spool();
  private long acceptedCount;
  private long heldCount;

  /** If the input {@code goesOn} from earlier exports, a rival's other half may be in those. */
  Rivals(boolean goesOn) {
    this.goesOn = goesOn;
  }

  static boolean isExported(InputEvent event) {
    return identityIfExported(event) != null;
  }

  /**
   * Takes an answered batch, with the indexes of its refused events. Those that cannot be rivals go
   * to {@code onConflict}. Thread-safe.
   */
  synchronized void note(List<InputEvent> batch, BitSet refused, Consumer<InputEvent> onConflict) {
    try {
      for (int i = 0; i < batch.size(); i++) {
        InputEvent event = batch.get(i);
        Identity identity = identityIfExported(event);
        if (refused.get(i) && identity == null) {
          onConflict.accept(event);
        } else if (refused.get(i)) {
          hold(event);
        } else if (identity != null && !goesOn) {
          accepted.out().writeLong(identity.id());
          accepted.out().writeLong(identity.actor());
          acceptedCount++;
        }
      }
    } catch (IOException e) {
      throw Spool.unwritable(e);
    }
  }

  /** Restores the rivals whose other halves were accepted so far, and goes on holding the rest. */
  synchronized void restoreKnown(Restorer restorer) throws IOException, InterruptedException {
    settle(restorer, this::hold);
  }

  /** Restores the rivals, and gives the other held events to the callback. */
  synchronized void settle(Restorer restorer, OnUnmatched onUnmatched)
      throws IOException, InterruptedException {
    long left = heldCount;
    if (left == 0) {
      return;
    }
    try (Spool taken = held) {
      held = new Spool();
      heldCount = 0;
      DataInputStream in = taken.fromStart();
      while (left > 0) {
        List<InputEvent> round = new ArrayList<>();
        for (long bytes = 0; left > 0 && bytes < ROUND_BYTES; left--) {
          round.add(InputEvent.readFrom(in));
          bytes += round.getLast().json().length + HEAP_PER_EVENT;
        }
        settle(round, restorer, onUnmatched);
      }
    }
  }

  private void settle(List<InputEvent> round, Restorer restorer, OnUnmatched onUnmatched)
      throws IOException, InterruptedException {
    Set<Identity> unmatched = goesOn ? Set.of() : notAccepted(round);
    List<InputEvent> batch = new ArrayList<>();
    long bytes = 0;
    for (InputEvent event : round) {
      if (unmatched.contains(identityOf(event))) {
        onUnmatched.take(event);
        continue;
      }
      batch.add(event);
      bytes += event.json().length;
      if (EventBatches.isFull(batch.size(), bytes)) {
        restorer.restore(batch);
        batch = new ArrayList<>();
        bytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      restorer.restore(batch);
    }
  }

  private Set<Identity> notAccepted(List<InputEvent> events) throws IOException {
    Set<Identity> left = new HashSet<>();
    events.forEach(event -> left.add(identityOf(event)));
    DataInputStream in = accepted.fromStart();
    for (long i = 0; i < acceptedCount; i++) {
      left.remove(new Identity(in.readLong(), in.readLong()));
    }
    return left;
  }

  private void hold(InputEvent event) throws IOException {
    event.writeTo(held.out());
    heldCount++;
  }

  @Override
  public synchronized void close() throws IOException {
    try (accepted) {
      held.close();
    }
  }

  private static Identity identityOf(InputEvent exported) {
    return Objects.requireNonNull(identityIfExported(exported));
  }

  private static @Nullable Identity identityIfExported(InputEvent event) {
    if (!event.endsLikeAnExport()) {
      return null;
    }
    byte[] json = event.json();
    Matcher start =
        EXPORTED_START.matcher(
            new String(json, 0, Math.min(json.length, LONGEST_START), ISO_8859_1));
    return start.lookingAt()
        ? new Identity(
            Long.parseUnsignedLong(start.group(1)), Long.parseUnsignedLong(start.group(2)))
        : null;
  }
}
