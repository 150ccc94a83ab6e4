package feedshift.host;

import feedshift.core.ClusterFile;
import feedshift.core.NodeApi;
import feedshift.runtime.Host;
import feedshift.runtime.Method;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Answers {@link NodeApi}, off the network threads. */
record NodeService(
    FileDisk disk, Transport transport, PrometheusRegistry metrics, BooleanSupplier ready) {
  /** Time for the answer to leave before the process ends. */
  private static final long STOP_DELAY_MILLIS = 100;

  void serveOn(Host host) {
    serve(host, NodeApi.INFO, this::info);
    serve(
        host,
        NodeApi.FILE_VERSION,
        () -> new NodeApi.FileVersion(ClusterFile.digest(transport.layout().config())));
    serve(host, NodeApi.METRICS, this::metricsText);
    serve(host, NodeApi.EVICT, this::evict);
    serve(host, NodeApi.STOP, this::stop);
  }

  private <R> void serve(Host host, Method<Method.None, R> method, Io.Query<R> work) {
    host.serve(
        method, (_, _) -> CompletableFuture.supplyAsync(() -> Io.get(work), transport.chores()));
  }

  private NodeApi.Info info() throws IOException {
    ProcessHandle process = ProcessHandle.current();
    return new NodeApi.Info(
        ready.getAsBoolean(),
        process.pid(),
        process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        Linux.residentBytes(),
        disk.usedBytes(),
        transport.traffic().messages(),
        transport.traffic().bytes());
  }

  private NodeApi.Metrics metricsText() throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, metrics.scrape());
    return new NodeApi.Metrics(text.toString(StandardCharsets.UTF_8));
  }

  private Method.None evict() {
    disk.evict();
    return Method.NONE;
  }

  @SuppressWarnings("SystemExitOutsideMain")
  private Method.None stop() {
    CompletableFuture.delayedExecutor(STOP_DELAY_MILLIS, TimeUnit.MILLISECONDS, transport.chores())
        .execute(() -> System.exit(0));
    return Method.NONE;
  }
}
