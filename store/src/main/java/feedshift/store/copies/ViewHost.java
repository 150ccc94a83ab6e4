package feedshift.store.copies;

import feedshift.core.api.LogApi;
import feedshift.core.api.ViewApi;
import feedshift.runtime.CpuTimes;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Handler;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.MachineMemory;
import feedshift.runtime.Method;
import feedshift.runtime.Reservation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Lets a second set of a store's parts run on one node, for an optional view. They get a folder of
 * their own and a share of the heap. The calls that they answer, and their calls for changes, go
 * under the view's ids. So the code that fetches, relays, builds and ships copies is the same.
 */
final class ViewHost implements Host {
  /** The parts divide the heap as if they had all of it, so a view's must stay in what is spare. */
  private static final int HEAP_PART = 6;

  private final Host host;
  private final ViewApi.Edition edition;
  private final Disk folder;

  /** The ids of the calls that have a form for the view. The store's loop owns it. */
  private final Set<Integer> ownCalls = new HashSet<>();

  ViewHost(Host host, ViewApi.Edition edition) {
    this.host = host;
    this.edition = edition;
    Disk ofView = new Folder(host.disk(), edition.view().folder());
    // The name keeps a copy from ever being read under another key, as after control's disks go
    // back.
    folder = edition.isKeyed() ? new Folder(ofView, edition.toString()) : ofView;
  }

  @Override
  public long heapBytes() {
    return host.heapBytes() / HEAP_PART;
  }

  @Override
  public MachineMemory machineMemory() {
    return host.machineMemory();
  }

  @Override
  public Disk disk() {
    return folder;
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Handler<Q, R> handler) {
    ownCalls.add(method.id());
    host.serve(own(method), handler);
  }

  private <Q, R> Method<Q, R> own(Method<Q, R> method) {
    if (method.id() == LogApi.CHANGES.id()) {
      return ViewApi.forView(edition.view(), method);
    }
    return ownCalls.contains(method.id()) ? edition.callFor(method) : method;
  }

  /** The log keeps no keys, so each call for changes names one. */
  @SuppressWarnings("unchecked")
  private <Q> Q keyed(Q request) {
    return request instanceof LogApi.ChangesQuery query
        ? (Q) query.keyedBy(edition.key())
        : request;
  }

  @Override
  public Loop newLoop(String name) {
    return wrap(host.newLoop(name));
  }

  /** A folder that is made at its first use, which a full disk may put off. */
  private record Folder(Disk parent, String name) implements Disk {
    private Disk made() {
      return parent.folder(name);
    }

    @Override
    public Disk folder(String inner) {
      return made().folder(inner);
    }

    @Override
    public List<String> list() {
      return made().list();
    }

    @Override
    public DiskFile open(String file) {
      return made().open(file);
    }

    @Override
    public void delete(String inner) {
      made().delete(inner);
    }

    @Override
    public void rename(String from, String to) {
      made().rename(from, to);
    }

    @Override
    public void sync() {
      made().sync();
    }

    @Override
    public long freeBytes() {
      return parent.freeBytes();
    }
  }

  Loop wrap(Loop loop) {
    return new Loop() {
      @Override
      public <Q, R> void call(
          int node, Method<Q, R> method, Q request, Duration timeout, Reply<R> reply) {
        loop.call(node, own(method), keyed(request), timeout, reply);
      }

      @Override
      public <Q, R> void transfer(
          Lane lane, int node, Method<Q, R> method, Q request, Duration patience, Reply<R> reply) {
        loop.transfer(lane, node, own(method), keyed(request), patience, reply);
      }

      @Override
      public <Q> void send(int node, Method<Q, ?> method, Q request) {
        loop.send(node, own(method), keyed(request));
      }

      @Override
      public void execute(Runnable task) {
        loop.execute(task);
      }

      @Override
      public Timer schedule(Duration delay, Runnable task) {
        return loop.schedule(delay, task);
      }

      @Override
      public RandomGenerator random() {
        return loop.random();
      }

      @Override
      public void keepWarm(Lane lane, int node) {
        // The main copies use the same connections, and keep them warm.
      }
    };
  }

  @Override
  public int node() {
    return host.node();
  }

  @Override
  public int cores() {
    return host.cores();
  }

  @Override
  public int machineCores() {
    return host.machineCores();
  }

  @Override
  public long cacheBytes() {
    return host.cacheBytes();
  }

  @Override
  public Reservation reserve(long bytes) {
    return host.reserve(bytes);
  }

  @Override
  public @Nullable MemorySegment mapOnDisk(long bytes) {
    return host.mapOnDisk(bytes);
  }

  @Override
  public long machineBytes() {
    return host.machineBytes();
  }

  @Override
  public long nanoTime() {
    return host.nanoTime();
  }

  @Override
  public long collectorPauseMillis() {
    return host.collectorPauseMillis();
  }

  @Override
  public long wallMillis() {
    return host.wallMillis();
  }

  @Override
  public Executor workers() {
    return host.workers();
  }

  @Override
  public Executor diskReaders() {
    return host.diskReaders();
  }

  @Override
  public Executor background() {
    return host.background();
  }

  @Override
  public Executor idleThreads() {
    return host.idleThreads();
  }

  @Override
  public boolean isStarvedIdleThread() {
    return host.isStarvedIdleThread();
  }

  @Override
  public Executor diskMovers() {
    return host.diskMovers();
  }

  @Override
  public MemorySegment diskBoard() {
    return host.diskBoard();
  }

  @Override
  public boolean isInBackground() {
    return host.isInBackground();
  }

  @Override
  public Executor flushers() {
    return host.flushers();
  }

  @Override
  public CpuTimes cpuTimes() {
    return host.cpuTimes();
  }

  @Override
  public void rest(long nanos) {
    host.rest(nanos);
  }

  @Override
  public PrometheusRegistry metrics() {
    return host.metrics();
  }

  @Override
  public void crash(Throwable cause) {
    host.crash(cause);
  }
}
