package feedshift.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells an export's rivals, different contents that were saved under one identity, from real
 * conflicts. A refused event is a rival if an export wrote it, and also wrote an accepted event of
 * the same input with its identity. A pipe cannot be read twice, so the accepted identities wait in
 * a temporary file.
 */
final class Rivals implements Closeable {
  private static final Pattern EXPORTED_START =
      Pattern.compile("\\{\"id\":\"(\\d{1,19})\",\"actor\":\"(\\d{1,19})\",");
  private static final int LONGEST_START = 64;
  private static final int IDENTITY_BYTES = 2 * Long.BYTES;

  /** Events beyond this count as conflicts, and the next run of the import gets to them. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  private record Identity(long id, long actor) {}

  private record Held(Identity identity, InputEvent event) {}

  private final boolean goesOn;
  private final List<Held> held = new ArrayList<>();
  private long heldBytes;
  private @Nullable FileChannel accepted;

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
  void note(List<InputEvent> batch, BitSet refused, Consumer<InputEvent> onConflict) {
    ByteBuffer identities = ByteBuffer.allocate(batch.size() * IDENTITY_BYTES);
    for (int i = 0; i < batch.size(); i++) {
      InputEvent event = batch.get(i);
      Identity identity = identityIfExported(event);
      if (refused.get(i)) {
        if (identity == null || !hold(new Held(identity, event))) {
          onConflict.accept(event);
        }
      } else if (identity != null && !goesOn) {
        identities.putLong(identity.id()).putLong(identity.actor());
      }
    }
    remember(identities.flip());
  }

  /** After the last batch: returns the rivals, and gives the other held events to the callback. */
  synchronized List<List<InputEvent>> settle(Consumer<InputEvent> onConflict) throws IOException {
    Set<Identity> unmatched = new HashSet<>();
    if (!goesOn) {
      held.forEach(each -> unmatched.add(each.identity()));
    }
    if (accepted != null && !unmatched.isEmpty()) {
      DataInputStream in =
          new DataInputStream(
              new BufferedInputStream(Channels.newInputStream(accepted.position(0))));
      for (long left = accepted.size(); left > 0; left -= IDENTITY_BYTES) {
        unmatched.remove(new Identity(in.readLong(), in.readLong()));
      }
    }
    List<List<InputEvent>> batches = new ArrayList<>();
    long bytes = 0;
    for (Held each : held) {
      if (unmatched.contains(each.identity())) {
        onConflict.accept(each.event());
        continue;
      }
      if (batches.isEmpty() || EventBatches.isFull(batches.getLast().size(), bytes)) {
        batches.add(new ArrayList<>());
        bytes = 0;
      }
      batches.getLast().add(each.event());
      bytes += each.event().json().length;
    }
    return batches;
  }

  @Override
  public synchronized void close() throws IOException {
    if (accepted != null) {
      accepted.close();
    }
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

  private synchronized boolean hold(Held rival) {
    heldBytes += rival.event().json().length;
    return heldBytes <= MAX_HELD_BYTES && held.add(rival);
  }

  private synchronized void remember(ByteBuffer identities) {
    try {
      while (identities.hasRemaining()) {
        if (accepted == null) {
          accepted =
              FileChannel.open(
                  Files.createTempFile("feedshift-import", null), READ, WRITE, DELETE_ON_CLOSE);
        }
        accepted.write(identities);
      }
    } catch (IOException e) {
      throw Failure.failed(
          "cannot write a temporary file in %s (%s); make room and run the import again"
              .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()));
    }
  }
}
