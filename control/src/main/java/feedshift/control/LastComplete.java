package feedshift.control;

import feedshift.core.DcApi.CompleteAt;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.SmallFile;
import java.time.Duration;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers, through restarts, when this data center last had all of the other's events. An earlier
 * time only overstates how far behind it is, so each replica keeps its own, outside the log.
 */
final class LastComplete {
  private static final Logger LOG = LoggerFactory.getLogger(LastComplete.class);
  private static final Duration SAVE_EVERY = Duration.ofSeconds(1);

  private final Host host;
  private final Loop loop;
  private final SmallFile<CompleteAt> file;
  private CompleteAt latest = new CompleteAt(0);

  LastComplete(Host host, Loop loop, Disk folder) {
    this.host = host;
    this.loop = loop;
    file = new SmallFile<>(folder, "complete-at", 1, Codec.of(CompleteAt.class));
    try {
      latest = Objects.requireNonNullElse(file.read(), latest);
    } catch (DamagedData e) {
      LOG.warn("Waiting for a gateway's word, because {}", e.getMessage());
    }
  }

  /** A time ahead of this clock would outlive the later, true ones. */
  CompleteAt merge(CompleteAt told) {
    latest = new CompleteAt(Math.min(Math.max(latest.millis(), told.millis()), host.wallMillis()));
    return latest;
  }

  /** Call once, on the loop. A save that fails is made good by the next. */
  void keepSaving() {
    CompleteAt saving = latest;
    loop.offload(
        host.background(),
        () -> {
          file.replaceDurably(saving);
          return saving;
        },
        _ -> loop.schedule(SAVE_EVERY, this::keepSaving),
        _ -> loop.schedule(SAVE_EVERY, this::keepSaving));
  }
}
