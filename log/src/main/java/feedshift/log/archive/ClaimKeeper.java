package feedshift.log.archive;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Bytes;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.SmallFile;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Archive.Ownership;
import feedshift.runtime.archive.Archived;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a node may overwrite its objects in the archive. A copy of a cluster has the
 * same keys as its original, and its erasure would destroy the original's posts.
 *
 * <p>The owner keeps renewing a {@link Claim}, and saves each stamp on its disk first. A copy of
 * its folder is another holder, and a snapshot of its disk has too low a stamp. A node on an old or
 * empty disk looks the same, so it takes the claim over if two log nodes that it reaches are
 * owners. In a copy of the whole cluster, none is.
 */
public final class ClaimKeeper {
  /** Releases up to 0.9.1 refuse it. */
  public static final Method<Method.None, Standing> ASK =
      Method.of(237, "owns_archive", Method.None.class, Standing.class);

  /** The founding is as in a {@link Claim}. */
  public record Standing(boolean isOwner, long founding) {}

  /** The highest stamp that this data folder has used. */
  public record Saved(long stamp) {}

  private static final Logger LOG = LoggerFactory.getLogger(ClaimKeeper.class);
  private static final String FOLDER = "archive-claim";
  private static final Duration RENEWAL = Duration.ofSeconds(10);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final int WITNESSES = 2;

  /** Nodes that start together need a moment to read their own claims. */
  private static final int SILENT_ROUNDS = 3;

  private final Host host;
  private final Layout layout;
  private final Dc home;
  private final Archive archive;
  private final Loop loop;
  private volatile long savedStamp;
  private volatile long founding = Long.MAX_VALUE;
  private int refusedRounds;

  private ClaimKeeper(Host host, Layout layout, Archive archive) {
    this.host = host;
    this.layout = layout;
    this.archive = archive;
    home = layout.node(host.node()).dc();
    loop = host.newLoop("archive-claim");
    savedStamp = readStamp();
  }

  /** Call it before anything else uses the archive. */
  public static void start(Host host, Layout layout, Archive archive) {
    ClaimKeeper keeper = new ClaimKeeper(host, layout, archive);
    archive.setOwnership(Ownership.UNKNOWN);
    host.serve(
        ASK,
        (_, _) ->
            CompletableFuture.completedFuture(new Standing(archive.isOwned(), keeper.founding)));
    keeper.loop.execute(keeper::round);
  }

  /** What an operator is told about a node that is not the owner. */
  public static String refusal(Archive archive, Dc dc) {
    return "another cluster may be using its archive. If this one is a copy, give it a copy of the archive. If there is no other, delete the objects under "
        + archive.pathOf(claimsOf(dc));
  }

  private static String claimsOf(Dc dc) {
    return Archive.ofNode("claims-of-" + dc, "");
  }

  private void round() {
    var _ =
        CompletableFuture.supplyAsync(this::look, archive.threads())
            .thenComposeAsync(
                found ->
                    foundingsOfOwners()
                        .thenApplyAsync(
                            owners -> found.isProvenBy(owners) && renew(found, owners),
                            archive.threads()),
                loop)
            .whenCompleteAsync(this::endRound, loop);
  }

  private void endRound(@Nullable Boolean isOwner, @Nullable Throwable failure) {
    // Nodes that have claimed at the same time must soon agree on the earliest founding.
    boolean isSettled = archive.isOwned() && Boolean.TRUE.equals(isOwner);
    if (isOwner == null) {
      // The probe reports an archive that fails.
      LOG.debug("The archive's claim cannot be renewed", failure);
    } else if (isOwner) {
      refusedRounds = 0;
      archive.setOwnership(Ownership.OWNED);
    } else if (++refusedRounds <= SILENT_ROUNDS) {
      archive.setOwnership(Ownership.UNKNOWN);
    } else if (archive.ownership() != Ownership.FOREIGN) {
      LOG.warn("This node erases nothing in the archive, since {}", refusal(archive, home));
      archive.setOwnership(Ownership.FOREIGN);
    }
    loop.schedule(isSettled ? RENEWAL : RETRY, this::round);
  }

  /**
   * The claim that this node would make, and the one that the archive has for its name.
   *
   * @param latestFounding an owner with a later one is no witness. It is of a copy, which has been
   *     given another archive for only some of its nodes
   */
  private record Found(Claim own, @Nullable Claim held, int neededWitnesses, long latestFounding) {
    boolean isOwn() {
      return held != null && held.holder() == own.holder() && held.stamp() <= own.stamp();
    }

    boolean isProvenBy(List<Long> owners) {
      return owners.stream().filter(it -> it <= latestFounding).count() >= neededWitnesses;
    }
  }

  private Found look() {
    Claim own =
        new Claim(
            hash(layout.node(host.node()).host() + " " + file().disk().identity()),
            savedStamp,
            hash(archive.location()),
            hash(archive.identity()),
            founding);
    Claim held = read(host.node(), own);
    Found found = new Found(own, held, 0, 0);
    if (found.isOwn() || (held == null && archive.isOwned())) {
      return found;
    }
    if (held != null) {
      return new Found(own, held, WITNESSES, held.founding());
    }
    // A node that is added to a copy must not erase the objects of former holders.
    List<Long> ofPeers =
        Arrays.stream(layout.nodes(home, Role.LOG))
            .filter(node -> node != host.node())
            .mapToObj(node -> read(node, own))
            .filter(Objects::nonNull)
            .limit(WITNESSES)
            .map(Claim::founding)
            .toList();
    return new Found(own, null, ofPeers.size(), ofPeers.stream().reduce(0L, Math::max));
  }

  private @Nullable Claim read(int node, Claim own) {
    try {
      Claim held = Claim.decode(archive.readSmall(nameOf(node), Claim.BYTES));
      return held.isForSameArchiveAs(own) ? held : null;
    } catch (Archived wrongThread) {
      throw wrongThread;
    } catch (DamagedData missing) {
      return null;
    }
  }

  private CompletableFuture<List<Long>> foundingsOfOwners() {
    List<Long> foundings = new ArrayList<>();
    CompletableFuture<?>[] answers =
        Arrays.stream(Dc.values())
            .flatMapToInt(dc -> Arrays.stream(layout.nodes(dc, Role.LOG)))
            .filter(node -> node != host.node())
            .mapToObj(node -> ask(node, foundings))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(answers).thenApply(_ -> foundings);
  }

  private CompletableFuture<Boolean> ask(int node, List<Long> foundings) {
    CompletableFuture<Boolean> isOwner = new CompletableFuture<>();
    loop.call(
        node,
        ASK,
        Method.NONE,
        RETRY,
        it -> isOwner.complete(it.isOwner() && foundings.add(it.founding())),
        _ -> isOwner.complete(false));
    return isOwner;
  }

  /** Returns whether the node is the owner now. A disk that fails costs no claim that it has. */
  private boolean renew(Found found, List<Long> owners) {
    long last = Math.max(savedStamp, found.held() == null ? 0 : found.held().stamp());
    // After an operator has deleted the claim, the clock still puts this stamp above the old ones.
    long stamp = Math.max(last + 1, host.wallMillis());
    try {
      file().replaceDurably(new Saved(stamp));
    } catch (UncheckedIOException e) {
      LOG.debug("The stamp of the archive's claim cannot be saved", e);
      return found.isOwn();
    }
    savedStamp = stamp;
    long known = found.held() == null ? Math.min(founding, stamp) : found.held().founding();
    founding = owners.stream().reduce(known, Math::min);
    archive.putSmall(nameOf(host.node()), found.own().at(stamp, founding).encode());
    return true;
  }

  private long readStamp() {
    try {
      Saved saved = host.disk().list().contains(FOLDER) ? file().read() : null;
      return saved == null ? 0 : saved.stamp();
    } catch (DamagedData e) {
      LOG.warn("This node needs its peers to claim its archive: {}", e.getMessage());
      return 0;
    }
  }

  /** It has a folder of its own, since the roots of all file systems may have one identity. */
  private SmallFile<Saved> file() {
    return new SmallFile<>(host.disk().folder(FOLDER), "stamp", 1, Codec.of(Saved.class));
  }

  private String nameOf(int node) {
    return claimsOf(home) + layout.nameOf(node);
  }

  private static long hash(String text) {
    return text.chars().asLongStream().reduce(1, Bytes::mix);
  }
}
