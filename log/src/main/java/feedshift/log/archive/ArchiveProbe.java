package feedshift.log.archive;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.ObjectStore.Source;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a few bytes to the archive now and then, so a wrong setting shows before a disk fills. */
public final class ArchiveProbe {
  static final Duration PERIOD = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(ArchiveProbe.class);
  private static final Duration RETRY = Duration.ofSeconds(5);
  private static final String NAME = "probe";
  private static final byte[] CONTENT = ":".repeat(16).getBytes(StandardCharsets.US_ASCII);

  private final Host host;
  private final Loop loop;
  private final Archive archive;

  /** A probe that never returns must count as a failure too, so success only holds for a while. */
  private volatile long upUntil;

  private boolean hasFailed;

  private ArchiveProbe(Host host, Archive archive) {
    this.host = host;
    this.archive = archive;
    loop = host.newLoop("archive-probe");
    upUntil = host.nanoTime();
  }

  /** A node without an archive has the metrics too, so that one set of alerts fits all. */
  public static void start(Host host, @Nullable Archive archive) {
    ArchiveProbe probe = archive == null ? null : new ArchiveProbe(host, archive);
    GaugeWithCallback.builder()
        .name("feedshift_archive_down")
        .help("1 if this node has an archive, and cannot write to it or read that back")
        .callback(out -> out.call(probe != null && probe.isDown() ? 1 : 0))
        .register(host.metrics());
    GaugeWithCallback.builder()
        .name("feedshift_archive_unclaimed")
        .help(
            "1 if this node erases nothing in its archive, since its cluster has not claimed that")
        .callback(out ->
            out.call(archive != null && archive.ownership() == Archive.Ownership.FOREIGN ? 1 : 0))
        .register(host.metrics());
    CounterWithCallback.builder()
        .name("feedshift_archive_damage_total")
        .help("Reads that found an object of the archive missing or damaged")
        .callback(out -> out.call(archive == null ? 0 : (double) archive.damageCount()))
        .register(host.metrics());
    if (probe != null) {
      probe.loop.execute(probe::run);
    }
  }

  /**
   * An archive may take a probe and still refuse a file, as a proxy with a size limit does. And a
   * node uploads nothing until it has learned whether it is the owner.
   */
  private boolean isDown() {
    return host.nanoTime() - upUntil >= 0
        || (archive.ownership() == Archive.Ownership.UNKNOWN && !archive.obstacle().isEmpty())
        || archive.hasFailedUpload(PERIOD.multipliedBy(2));
  }

  private void run() {
    loop.offload(
        archive.threads(),
        () -> archive.put(NAME, Source.of(CONTENT), CONTENT.length),
        _ -> {
          if (hasFailed) {
            LOG.info("The archive works again");
          }
          hasFailed = false;
          upUntil = host.nanoTime() + 2 * PERIOD.toNanos();
          loop.schedule(PERIOD, this::run);
        },
        failure -> {
          if (!hasFailed) {
            LOG.warn("The archive cannot be used: {}", failure.getMessage());
          }
          hasFailed = true;
          upUntil = host.nanoTime();
          loop.schedule(RETRY, this::run);
        });
  }
}
