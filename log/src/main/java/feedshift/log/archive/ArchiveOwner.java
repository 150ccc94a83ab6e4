package feedshift.log.archive;

import feedshift.core.api.ArchiveApi;
import feedshift.core.api.ArchiveApi.OwnerKey;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Archive.Ownership;
import feedshift.runtime.archive.Notice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node overwrite objects only while the archive names the key that the node holds. A copy of
 * a cluster has the same objects as its original, and its erasure would destroy the original's
 * posts. Nothing on a disk can tell the two apart, so only an operator or a new cluster makes a
 * key. See journal/archive-owner-key.md. The loop of the {@link OwnerKeys} owns it.
 */
public final class ArchiveOwner {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveOwner.class);
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Duration LONGEST_CHECK = Duration.ofMinutes(1);

  /** A visitor's upload costs the owner a purge, so a node first waits for its peers' key. */
  private static final Duration WAIT_FOR_KEY = Duration.ofSeconds(3);

  private static final int NUMBERS_OF_EARLIER_CLAIM = 5;
  private static final long NO_HOLDER = 0;

  private final Host host;
  private final Layout layout;
  private final Archive archive;
  private final OwnerKeys keys;
  private final Dc home;
  private final Loop loop;
  private final Notice notice;

  /** The key that this node offers if it turns out to be the first of a new cluster. */
  private @Nullable OwnerKey founding;

  private Loop.Timer nextCheck = () -> {};
  private boolean isChecking;
  private boolean hasNews;
  private long ownedAt;
  private volatile long checkBeganAt;
  private volatile String failure = "";

  private ArchiveOwner(Host host, Layout layout, Archive archive, OwnerKeys keys) {
    this.host = host;
    this.layout = layout;
    this.archive = archive;
    this.keys = keys;
    home = layout.node(host.node()).dc();
    loop = keys.loop();
    notice = new Notice(archive, Archive.ofNode("owners", home.toString()));
    ownedAt = host.nanoTime();
    checkBeganAt = ownedAt;
  }

  /** Call it before anything else uses the archive. */
  public static void start(Host host, Layout layout, Archive archive, OwnerKeys keys) {
    ArchiveOwner owner = new ArchiveOwner(host, layout, archive, keys);
    archive.setOwnership(Ownership.UNKNOWN);
    archive.learnNeighborsFrom(owner::logNodes);
    archive.confirmOwnershipBy(owner::holdsItsKey);
    archive.learnObstacleFrom(owner::obstacle);
    host.serve(ArchiveApi.CLAIM, (_, _) -> owner.claim());
    owner.loop.execute(owner::begin);
  }

  /** What an operator is told about a node that is not the owner. */
  public static String refusal(Dc dc) {
    return "another cluster may be using its archive. If this one is a copy, give it a copy of the archive first. To erase there, run: feedshift archive claim --dc "
        + dc;
  }

  private void begin() {
    if (firstReplicas()[0] == host.node()) {
      founding = new OwnerKey(1, loop.random().nextLong());
    }
    keys.onNews(this::check);
    check();
  }

  private int[] firstReplicas() {
    return layout.logReplicas(home, 0);
  }

  /** A call to a mount that hangs never fails, so only the time shows it. */
  private String obstacle() {
    return host.nanoTime() - checkBeganAt > LONGEST_CHECK.toNanos()
        ? "its archive does not answer"
        : failure;
  }

  private CompletableFuture<ArchiveApi.Claimed> claim() {
    return CompletableFuture.supplyAsync(() -> loop.random().nextLong(), loop)
        .thenApplyAsync(this::replaceKey, archive.threads())
        .thenComposeAsync(
            key -> keys.spread(home, key).thenApply(silent -> claimed(key, silent)), loop)
        .exceptionally(thrown -> {
          throw new Refused(Refused.Reason.FAILED, messageOf(thrown));
        });
  }

  /** The clock outbids a key that only other nodes hold, as after a change of the archive. */
  private OwnerKey replaceKey(long random) {
    voidEarlierClaims();
    long last = keys.of(home).orNewer(read()).generation();
    OwnerKey key = new OwnerKey(Math.max(last + 1, host.wallMillis()), random);
    notice.putInOrder(key.generation(), key.random());
    if (!key.equals(read())) {
      throw new UncheckedIOException(new IOException("the archive does not show the new key"));
    }
    return key;
  }

  /** Releases 0.9.2 and 0.9.3 would honor these for ever, on images of the disks of their time. */
  private void voidEarlierClaims() {
    for (String node : logNodes()) {
      Notice claim = new Notice(archive, Archive.ofNode("claims-of-" + home, node));
      long[] numbers = claim.read(NUMBERS_OF_EARLIER_CLAIM);
      if (numbers != null && numbers[0] != NO_HOLDER) {
        numbers[0] = NO_HOLDER;
        claim.put(numbers);
      }
    }
  }

  private List<String> logNodes() {
    return Arrays.stream(layout.nodes(home, Role.LOG)).mapToObj(layout::nameOf).toList();
  }

  private ArchiveApi.Claimed claimed(OwnerKey key, List<Integer> silent) {
    if (!keys.of(home).equals(key)) {
      throw new Refused(Refused.Reason.FAILED, "another log node holds a newer key");
    }
    LOG.info("An operator has claimed the archive of the {} for this cluster", home);
    return new ArchiveApi.Claimed(
        silent.stream()
            .mapToInt(node -> node)
            .filter(node -> layout.node(node).dc() == home)
            .sorted()
            .toArray());
  }

  private void check() {
    hasNews = isChecking;
    if (isChecking) {
      return;
    }
    isChecking = true;
    nextCheck.cancel();
    checkBeganAt = host.nanoTime();
    // One new disk proves nothing, since --new-cluster also mends a group that has lost two.
    OwnerKey offer = keys.areOfNewCluster(firstReplicas()) ? founding : null;
    var _ =
        CompletableFuture.supplyAsync(() -> look(offer), archive.threads())
            .whenCompleteAsync(this::endCheck, loop);
  }

  /** Gives the key that the archive names. */
  private OwnerKey look(@Nullable OwnerKey offer) {
    if (offer != null) {
      notice.putIfAbsent(offer.generation(), offer.random());
    }
    archive.readVisits();
    return read();
  }

  /** An archive that fails changes no verdict, since each overwrite asks it again. */
  private void endCheck(@Nullable OwnerKey named, @Nullable Throwable thrown) {
    if (named != null) {
      if (named.equals(founding)) {
        var _ = keys.spread(home, named);
      }
      if (!named.equals(OwnerKey.NONE)) {
        founding = null;
      }
      settle(isHeld(named));
    }
    failure =
        thrown == null || archive.isOwned()
            ? ""
            : "it cannot claim its archive: " + messageOf(thrown);
    isChecking = false;
    boolean isSettled = thrown == null && archive.ownership() != Ownership.UNKNOWN;
    nextCheck = loop.schedule(hasNews ? Duration.ZERO : isSettled ? PERIOD : RETRY, this::check);
  }

  private void settle(boolean isOwner) {
    if (archive.isOwned()) {
      ownedAt = host.nanoTime();
    }
    if (isOwner) {
      archive.setOwnership(Ownership.OWNED);
    } else if (host.nanoTime() - ownedAt < WAIT_FOR_KEY.toNanos()) {
      archive.setOwnership(Ownership.UNKNOWN);
    } else if (archive.ownership() != Ownership.FOREIGN) {
      // The nodes of a new cluster only wait for the last of them to start.
      if (!keys.areOfNewCluster()) {
        LOG.warn("This node erases nothing in the archive, since {}", refusal(home));
      }
      archive.setOwnership(Ownership.FOREIGN);
    }
  }

  /** It needs the archive's threads. */
  private boolean holdsItsKey() {
    return isHeld(read());
  }

  private boolean isHeld(OwnerKey named) {
    return !named.equals(OwnerKey.NONE) && named.equals(keys.of(home));
  }

  private OwnerKey read() {
    long[] numbers = notice.read(2);
    return numbers == null ? OwnerKey.NONE : new OwnerKey(numbers[0], numbers[1]);
  }

  private static String messageOf(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : null;
    return String.valueOf((cause == null ? thrown : cause).getMessage());
  }
}
