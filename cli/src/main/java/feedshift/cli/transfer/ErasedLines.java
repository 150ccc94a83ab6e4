package feedshift.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Holds back the events whose texts are erased, in a temporary file. The cluster takes them only
 * after their posts' deletes, which may come anywhere in the input.
 */
final class ErasedLines implements Closeable {
  private final Spool held = new Spool();
  private @Nullable DataInputStream in;
  private long count;

  /** The input's next batch that has other events, with only those. Empty at the end. */
  List<InputEvent> nextOthers(EventBatches batches) throws IOException {
    List<InputEvent> others = new ArrayList<>();
    while (others.isEmpty()) {
      List<InputEvent> batch = batches.next();
      if (batch.isEmpty()) {
        break;
      }
      for (InputEvent event : batch) {
        if (isErased(event)) {
          event.writeTo(held.out());
          count++;
        } else {
          others.add(event);
        }
      }
    }
    return others;
  }

  /** The next batch of those held back, once the input has ended. Empty at the end. */
  List<InputEvent> nextHeld() throws IOException {
    if (in == null) {
      in = held.fromStart();
    }
    List<InputEvent> batch = new ArrayList<>();
    for (long bytes = 0; count > 0 && !EventBatches.isFull(batch.size(), bytes); count--) {
      batch.add(InputEvent.readFrom(in));
      bytes += batch.getLast().json().length;
    }
    return batch;
  }

  private static boolean isErased(InputEvent event) {
    try {
      // The search spares nearly all lines the parser.
      return new String(event.json(), ISO_8859_1).contains("\"erased\"")
          && JsonMapper.shared().readTree(event.json()).hasNonNull("erased");
    } catch (JacksonException invalid) {
      return false; // the gateway names the fault
    }
  }

  @Override
  public void close() throws IOException {
    held.close();
  }
}
