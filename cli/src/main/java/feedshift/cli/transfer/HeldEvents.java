package feedshift.cli.transfer;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Events that wait in a temporary file. All are added before the first is taken. */
final class HeldEvents implements Batches, Closeable {
  private final Spool held = new Spool();
  private @Nullable DataInputStream in;
  private long count;

  private void add(InputEvent event) throws IOException {
    event.writeTo(held.out());
    count++;
  }

  long count() {
    return count;
  }

  @Override
  public List<InputEvent> next() throws IOException {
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

  /** The input's next batch that has events which need not wait. It holds back the others. */
  List<InputEvent> nextExcept(Predicate<InputEvent> mustWait, Batches input) throws IOException {
    List<InputEvent> others = new ArrayList<>();
    while (others.isEmpty()) {
      List<InputEvent> batch = input.next();
      if (batch.isEmpty()) {
        break;
      }
      for (InputEvent event : batch) {
        if (mustWait.test(event)) {
          add(event);
        } else {
          others.add(event);
        }
      }
    }
    return others;
  }

  @Override
  public void close() throws IOException {
    held.close();
  }
}
