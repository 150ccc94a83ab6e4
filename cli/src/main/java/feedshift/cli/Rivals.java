package feedshift.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import feedshift.cli.EventBatches.Batch;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells an export's rivals, two contents that the data centers saved under one identity, from real
 * conflicts. A refused line is a rival if an export wrote it, and also wrote an accepted line of
 * the same input with its identity. A pipe cannot be read twice, so the accepted identities wait in
 * a temporary file.
 */
final class Rivals implements Closeable {
  private static final Pattern EXPORTED_START =
      Pattern.compile("\\{\"id\":\"(\\d{1,19})\",\"actor\":\"(\\d{1,19})\",");
  private static final int IDENTITY_BYTES = 2 * Long.BYTES;

  /** Lines beyond this count as conflicts, and the next run of the import gets to them. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  private record Identity(long id, long actor) {}

  private record Held(Identity identity, long line, String text) {}

  private final List<Held> held = new ArrayList<>();
  private long heldBytes;
  private @Nullable FileChannel accepted;

  /**
   * Takes an answered batch, with the indexes of its refused lines. Those that cannot be rivals go
   * to {@code onConflict}. Thread-safe.
   */
  void note(Batch batch, BitSet refused, LongConsumer onConflict) {
    String body = new String(batch.body(), ISO_8859_1);
    Matcher start = EXPORTED_START.matcher(body);
    ByteBuffer identities = ByteBuffer.allocate(batch.lines().length * IDENTITY_BYTES);
    for (int i = 0, from = 0; from < body.length(); i++) {
      int end = body.indexOf('\n', from) + 1;
      boolean exported =
          (body.startsWith(" }\n", end - 3) || body.startsWith(" }\r\n", end - 4))
              && start.region(from, end).lookingAt();
      Identity identity =
          exported
              ? new Identity(
                  Long.parseUnsignedLong(start.group(1)), Long.parseUnsignedLong(start.group(2)))
              : null;
      long line = batch.lines()[i];
      if (refused.get(i)) {
        if (identity == null || !hold(new Held(identity, line, body.substring(from, end)))) {
          onConflict.accept(line);
        }
      } else if (identity != null) {
        identities.putLong(identity.id()).putLong(identity.actor());
      }
      from = end;
    }
    remember(identities.flip());
  }

  /** After the last batch: returns the rivals, and gives the other held lines to the callback. */
  synchronized List<Batch> settle(LongConsumer onConflict) throws IOException {
    Set<Identity> unmatched =
        held.stream().map(Held::identity).collect(Collectors.toCollection(HashSet::new));
    if (accepted != null && !unmatched.isEmpty()) {
      DataInputStream in =
          new DataInputStream(
              new BufferedInputStream(Channels.newInputStream(accepted.position(0))));
      for (long left = accepted.size(); left > 0; left -= IDENTITY_BYTES) {
        unmatched.remove(new Identity(in.readLong(), in.readLong()));
      }
    }
    List<Batch> batches = new ArrayList<>();
    ByteWriter body = new ByteWriter();
    LongArrayList lines = new LongArrayList();
    for (Held each : held) {
      if (unmatched.contains(each.identity())) {
        onConflict.accept(each.line());
        continue;
      }
      if (EventBatches.isFull(lines.size(), body.size() + each.text().length())) {
        batches.add(new Batch(body.toArray(), lines.toLongArray()));
        body.clear();
        lines.clear();
      }
      body.put(each.text().getBytes(ISO_8859_1), 0, each.text().length());
      lines.add(each.line());
    }
    if (!lines.isEmpty()) {
      batches.add(new Batch(body.toArray(), lines.toLongArray()));
    }
    return batches;
  }

  @Override
  public synchronized void close() throws IOException {
    if (accepted != null) {
      accepted.close();
    }
  }

  private synchronized boolean hold(Held line) {
    heldBytes += line.text().length();
    return heldBytes <= MAX_HELD_BYTES && held.add(line);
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
