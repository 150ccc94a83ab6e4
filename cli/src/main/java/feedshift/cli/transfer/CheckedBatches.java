package feedshift.cli.transfer;

import feedshift.cli.console.Failure;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches of an input that cannot be read twice. A saved event cannot be taken back, so an
 * export's lines wait until the input has ended and their checksum has passed. An app's own events
 * have no checksum to wait for, and pass at once.
 */
final class CheckedBatches implements Batches, Closeable {
  private final EventBatches input;
  private final @Nullable String since;
  private final HeldEvents held = new HeldEvents();
  private boolean hasPassedAny;
  private boolean isChecked;

  CheckedBatches(EventBatches input, @Nullable String since) {
    this.input = input;
    this.since = since;
  }

  @Override
  public List<InputEvent> next() throws IOException {
    if (!isChecked) {
      List<InputEvent> others = nextOthers();
      if (!others.isEmpty()) {
        hasPassedAny = true;
        return others;
      }
      if (input.isStopped() && input.check.events() == 0) {
        return List.of();
      }
      input.check.requireWhole(since, outcome());
      isChecked = true;
    }
    if (held.count() > 0 && input.isStopped()) {
      throw EventBatches.stoppedEarly();
    }
    return held.next();
  }

  @Override
  public void stop(boolean drains) {
    input.stop(drains);
  }

  private List<InputEvent> nextOthers() throws IOException {
    try {
      return held.nextExcept(this::mustWait, input);
    } catch (Failure flaw) {
      throw held.count() == 0 ? flaw : Failure.failed(flaw.getMessage() + ". " + outcome());
    }
  }

  /** Damage can take a line's marks away, so all that follows an exported line waits too. */
  private boolean mustWait(InputEvent event) {
    return held.count() > 0 || event.isFromAnExport();
  }

  private String outcome() {
    if (!hasPassedAny) {
      return "Nothing is saved";
    }
    return held.count() > 0
        ? "Only the events before the export are saved"
        : "The events that were there are saved";
  }

  @Override
  public void close() throws IOException {
    held.close();
  }
}
