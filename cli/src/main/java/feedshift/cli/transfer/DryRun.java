package feedshift.cli.transfer;

import feedshift.cli.cluster.Gateways;
import feedshift.cli.console.Failure;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.ImpliedDelete;
import feedshift.gateway.http.Problem;
import feedshift.gateway.parse.EventParser;
import feedshift.gateway.parse.EventSink;
import java.io.Closeable;
import java.io.IOException;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Names every event of an input that an import would refuse, with no cluster. The gateway's own
 * parser judges each event, and {@link InputIdentities} how they fit together.
 */
final class DryRun implements Closeable {
  private final long nowMillis;
  private final Consumer<String> onRefusal;
  private final InputIdentities identities;
  private long refused;

  /** If the input {@code goesOn} from earlier exports, deletes and rivals may be in those. */
  DryRun(long nowMillis, boolean goesOn, Consumer<String> onRefusal) {
    this.nowMillis = nowMillis;
    this.onRefusal = onRefusal;
    identities = new InputIdentities(goesOn);
  }

  void note(InputEvent line) {
    // An import gives such lines to the restore call, which takes any time.
    boolean isRestored = line.isErased() || Rivals.isExported(line);
    try {
      EventParser.read(
          line.json(),
          true,
          new Sink(line),
          isRestored ? EventParser.LAST_MILLIS : nowMillis,
          isRestored);
    } catch (Problem invalid) {
      refuse(line, Importer.withoutPosition(String.valueOf(invalid.getMessage())));
    }
  }

  /** Call once the input has ended. */
  void requireNoneRefused(long events) throws IOException {
    identities.findRefused(this::refuse);
    if (refused > 0) {
      throw Failure.failed(
          String.format(
              Locale.ROOT, "an import would refuse %,d of the %,d events", refused, events));
    }
  }

  private void refuse(InputEvent line, String why) {
    refused++;
    onRefusal.accept("line " + line.place() + ": " + Gateways.printable(why));
  }

  @Override
  public void close() throws IOException {
    identities.close();
  }

  private final class Sink implements EventSink {
    private final InputEvent line;

    Sink(InputEvent line) {
      this.line = line;
    }

    @Override
    public int size() {
      return 0;
    }

    @Override
    public void add(Event event) {
      if (event.type() == EventType.DELETE) {
        identities.noteDelete(event.actor(), event.post(), line);
      } else if (event.type() == EventType.CLOSE) {
        identities.noteClose(event.actor());
      }
      if (event.type() != EventType.DELETE
          || !ImpliedDelete.is(event.time(), event.id(), event.post())) {
        identities.noteContent(event.actor(), event.id(), event.contentHash(), line);
      }
    }

    @Override
    public void addErased(Event event, long contentHash, boolean isDeleteLost) {
      identities.noteContent(event.actor(), event.id(), contentHash, line);
      if (isDeleteLost) {
        identities.noteDelete(event.actor(), event.postId(), line);
      } else {
        identities.noteErased(event.actor(), event.postId(), line);
      }
    }

    @Override
    public void addFuture(Event event, int lineInEvent) {
      refuse(line, "time " + EventParser.TOO_FAR_AHEAD);
    }
  }
}
