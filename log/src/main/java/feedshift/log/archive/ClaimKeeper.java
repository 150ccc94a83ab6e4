package feedshift.log.archive;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.log.partition.Partition;
import feedshift.runtime.Bytes;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.SmallFile;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Archive.Ownership;
import feedshift.runtime.archive.Notice;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
 * owners. In a copy of the whole cluster, none is, unless it has another archive. So an owner
 * abroad counts only if its side knows the last {@link Run} that the claim's holder heard of there.
 */
public final class ClaimKeeper {
  /** Releases up to 0.9.1 refuse it. */
  public static final Method<Method.None, Standing> ASK =
      Method.of(237, "owns_archive", Method.None.class, Standing.class);

  /**
   * The founding is as in a {@link Claim}. Release 0.9.2 ends after it.
   *
   * @param looksOriginal whether it awaits its first claim, and has found no sign of being a copy
   */
  public record Standing(boolean isOwner, long founding, List<Run> runs, boolean looksOriginal) {}

  /**
   * The highest stamp that this data folder has used, and the runs that it knows, its own first.
   *
   * @param byArchive the highest stamp for the hash of each archive's identity. One that was used
   *     in the empty folder under a mount must not outbid the claim in the mounted one
   */
  public record Saved(long stamp, List<Run> runs, List<Run> byArchive) {
    /** Release 0.9.2 did not note where it used its stamp. */
    private static final long ANY_ARCHIVE = 0;

    long stampIn(long identity) {
      return stamps()
          .filter(it -> it.id() == identity || it.id() == ANY_ARCHIVE)
          .mapToLong(Run::stamp)
          .max()
          .orElse(0);
    }

    Saved renewed(long identity, long next, List<Run> known) {
      return new Saved(Math.max(stamp, next), known, new Run(identity, next).before(stamps()));
    }

    private Stream<Run> stamps() {
      return byArchive.isEmpty() ? Stream.of(new Run(ANY_ARCHIVE, stamp)) : byArchive.stream();
    }
  }

  private record Owner(int node, boolean isAbroad, long founding, List<Run> runs) {}

  /** The owners in both data centers, and all log nodes at home that have answered. */
  private record Answers(List<Owner> owners, Set<Integer> atHome, Set<Integer> lookOriginal) {}

  private static final Logger LOG = LoggerFactory.getLogger(ClaimKeeper.class);
  private static final String FOLDER = "archive-claim";
  private static final Saved NEVER_CLAIMED = new Saved(0, List.of(), List.of());

  /** The stamp of a folder that was refused before its first claim. It outbids no claim. */
  private static final long TURNED_AWAY = 1;

  private static final Duration LONGEST_ROUND = Duration.ofMinutes(1);
  private static final Duration LONGEST_WAIT = EarlierOwner.WATCH.multipliedBy(2);
  private static final Duration RENEWAL = Duration.ofSeconds(10);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final int WITNESSES = 2;

  // The endings of a node's objects among the claims.
  private static final String CLAIM = "";
  private static final String ABROAD = ".abroad";
  private static final String REFUSED = ".refused";
  private static final String UNPROVEN = ".unproven";

  /** Nodes that start together need a moment to read their own claims. */
  private static final int SILENT_ROUNDS = 3;

  private final Host host;
  private final Layout layout;
  private final Dc home;
  private final Archive archive;
  private final Loop loop;

  /** Whether the node started with a log. A new disk without one is no sign of a copy. */
  private final boolean hadLog;

  private volatile EarlierOwner earlierOwner;

  /**
   * The hashes of the archive's identity, at the last look and where the node last became owner.
   */
  private volatile long seenIdentity;

  private volatile long ownedIdentity;
  private volatile Saved saved;
  private volatile long runId;
  private volatile long founding = Long.MAX_VALUE;
  private volatile boolean hasFolder;
  private volatile boolean looksOriginal;
  private volatile long roundBeganAt;
  private volatile String whyUnclaimed = "";
  private long awaitedSince;
  private int refusedRounds;

  private ClaimKeeper(Host host, Layout layout, Archive archive) {
    this.host = host;
    this.layout = layout;
    this.archive = archive;
    home = layout.node(host.node()).dc();
    loop = host.newLoop("archive-claim");
    earlierOwner = new EarlierOwner(host, layout, archive);
    hadLog =
        IntStream.range(0, layout.partitions())
            .mapToObj(Partition::folderName)
            .anyMatch(host.disk().list()::contains);
    saved = readSaved();
    roundBeganAt = host.nanoTime();
    awaitedSince = roundBeganAt;
  }

  /** Call it before anything else uses the archive. */
  public static void start(Host host, Layout layout, Archive archive) {
    ClaimKeeper keeper = new ClaimKeeper(host, layout, archive);
    archive.setOwnership(Ownership.UNKNOWN);
    archive.learnObstacleFrom(keeper::obstacle);
    host.serve(
        ASK,
        (_, _) ->
            CompletableFuture.completedFuture(
                new Standing(
                    archive.isOwned(),
                    keeper.founding,
                    keeper.saved.runs(),
                    keeper.looksOriginal)));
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

  /** A call to a mount that hangs never fails, so only the time shows it. */
  private String obstacle() {
    return host.nanoTime() - roundBeganAt > LONGEST_ROUND.toNanos()
        ? "its archive or its disk does not answer"
        : whyUnclaimed;
  }

  private void round() {
    roundBeganAt = host.nanoTime();
    var _ =
        CompletableFuture.supplyAsync(this::look, archive.threads())
            .thenComposeAsync(
                found ->
                    askAll().thenApplyAsync(answers -> settle(found, answers), archive.threads()),
                loop)
            .whenCompleteAsync(this::endRound, loop);
  }

  private void endRound(@Nullable Ownership reached, @Nullable Throwable failure) {
    // Nodes that have claimed at the same time must soon agree on the earliest founding.
    boolean isSettled = archive.isOwned() && reached == Ownership.OWNED;
    if (reached == null) {
      // The probe reports an archive that fails.
      LOG.debug("The archive's claim cannot be renewed", failure);
      if (!hasFolder) {
        // The disk may be full. Archiving as a visitor is safe, and makes room for the folder.
        archive.setOwnership(Ownership.AWAITED);
      }
    } else if (reached != Ownership.FOREIGN) {
      refusedRounds = 0;
      archive.setOwnership(reached);
    } else if (++refusedRounds <= SILENT_ROUNDS) {
      archive.setOwnership(Ownership.UNKNOWN);
    } else if (archive.ownership() != Ownership.FOREIGN) {
      LOG.warn("This node erases nothing in the archive, since {}", refusal(archive, home));
      archive.setOwnership(Ownership.FOREIGN);
    }
    if (reached != Ownership.AWAITED) {
      awaitedSince = host.nanoTime();
    }
    whyUnclaimed = archive.isOwned() ? "" : explainWait(failure);
    loop.schedule(isSettled ? RENEWAL : RETRY, this::round);
  }

  /** It is empty while the wait for a first claim may still end by itself. */
  private String explainWait(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause != null) {
      return "it cannot claim its archive: " + cause.getMessage();
    }
    return host.nanoTime() - awaitedSince > LONGEST_WAIT.toNanos()
        ? "it cannot claim its archive until the other log nodes of its data center answer it"
        : "";
  }

  /**
   * The claim that this node would make, and the one that the archive has for its name.
   *
   * @param latestFounding an owner with a later one is no witness. It is of a copy, which has been
   *     given another archive for only some of its nodes
   * @param heardAbroad runs that the other data center must know, if its owners are to be witnesses
   */
  private record Found(
      Claim own,
      @Nullable Claim held,
      int neededWitnesses,
      long latestFounding,
      List<Run> heardAbroad) {
    boolean isOwn() {
      return held != null && held.holder() == own.holder() && held.stamp() <= own.stamp();
    }

    boolean isProvenBy(List<Owner> owners) {
      boolean isSameAbroad =
          heardAbroad.stream()
              .allMatch(run -> owners.stream().anyMatch(it -> run.isAmong(it.runs())));
      return owners.stream()
              .filter(it -> it.founding() <= latestFounding && (isSameAbroad || !it.isAbroad()))
              .count()
          >= neededWitnesses;
    }
  }

  private Found look() {
    var folder = file().disk().identity();
    hasFolder = true;
    Claim own =
        new Claim(
            hash(layout.node(host.node()).host() + " " + folder),
            saved.stamp(),
            hash(archive.location()),
            hash(archive.identity()),
            founding);
    if (own.identity() != seenIdentity) {
      // What the node has seen in the folder under a mount says nothing about the mounted one.
      seenIdentity = own.identity();
      earlierOwner = new EarlierOwner(host, layout, archive);
      looksOriginal = false;
    }
    Claim held = own.rivalIn(notice(host.node(), CLAIM));
    if (held != null) {
      own = own.at(saved.stampIn(held.identity()), founding);
    }
    Found found = new Found(own, held, 0, 0, List.of());
    if (found.isOwn() || (held == null && ownsArchiveOf(own))) {
      return found;
    }
    if (held != null) {
      return new Found(own, held, WITNESSES, held.founding(), heardAbroadBy(host.node()));
    }
    // A node that is added to a copy must not erase the objects of former holders.
    int claims = 0;
    long latestFounding = 0;
    List<Run> heardAbroad = new ArrayList<>();
    for (int node : layout.nodes(home, Role.LOG)) {
      Claim ofPeer =
          node != host.node() && claims < WITNESSES ? own.rivalIn(notice(node, CLAIM)) : null;
      if (ofPeer != null) {
        claims++;
        latestFounding = Math.max(latestFounding, ofPeer.founding());
        heardAbroad.addAll(heardAbroadBy(node));
      }
    }
    return new Found(own, null, claims, latestFounding, heardAbroad);
  }

  private boolean ownsArchiveOf(Claim own) {
    return archive.isOwned() && own.identity() == ownedIdentity;
  }

  private List<Run> heardAbroadBy(int node) {
    long[] run = notice(node, ABROAD).read(2);
    return run == null ? List.of() : List.of(new Run(run[0], run[1]));
  }

  private CompletableFuture<Answers> askAll() {
    Answers answers = new Answers(new ArrayList<>(), new TreeSet<>(), new TreeSet<>());
    CompletableFuture<?>[] calls =
        Arrays.stream(Dc.values())
            .flatMapToInt(dc -> Arrays.stream(layout.nodes(dc, Role.LOG)))
            .filter(node -> node != host.node())
            .mapToObj(node -> ask(node, answers))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).thenApply(_ -> answers);
  }

  private CompletableFuture<Boolean> ask(int node, Answers answers) {
    CompletableFuture<Boolean> call = new CompletableFuture<>();
    boolean isAbroad = layout.node(node).dc() != home;
    loop.call(
        node,
        ASK,
        Method.NONE,
        RETRY,
        it -> {
          if (it.isOwner()) {
            answers.owners().add(new Owner(node, isAbroad, it.founding(), it.runs()));
          }
          if (it.looksOriginal()) {
            answers.lookOriginal().add(node);
          }
          call.complete(!isAbroad && answers.atHome().add(node));
        },
        refusal ->
            call.complete(
                !isAbroad && !refusal.reason().leavesDoubt() && answers.atHome().add(node)));
    return call;
  }

  private Ownership settle(Found found, Answers answers) {
    List<Owner> owners = answers.owners();
    if (!found.isProvenBy(owners)) {
      rememberClaims(found.own());
      return Ownership.FOREIGN;
    }
    if (found.held() == null && found.neededWitnesses() == 0 && !ownsArchiveOf(found.own())) {
      Ownership verdict = judgeFirstClaim(found.own(), answers);
      if (verdict != Ownership.OWNED) {
        return verdict;
      }
      if (found.own().stamp() > 0 && !areClaimsGone(found)) {
        return Ownership.UNKNOWN;
      }
    }
    archive.readVisits(
        Arrays.stream(layout.nodes(home, Role.LOG)).mapToObj(layout::nameOf).toList());
    return renew(found, owners) ? Ownership.OWNED : Ownership.FOREIGN;
  }

  /**
   * A folder that has met claims takes their deletion for the operator's word, as a former holder
   * does. An earlier release's probe, which stays for ever, must not refuse it a second time.
   */
  private void rememberClaims(Claim own) {
    if (saved.stampIn(own.identity()) == 0) {
      try {
        saveRefusal(own);
      } catch (UncheckedIOException e) {
        // The round must still end in a refusal, since a node without a verdict archives nothing.
        LOG.debug("The refusal of the archive's claim cannot be saved", e);
      }
    }
  }

  private void saveRefusal(Claim own) {
    save(saved.renewed(own.identity(), TURNED_AWAY, saved.runs()));
  }

  /** An archive that hides all its objects for a while has not had its claims deleted. */
  private boolean areClaimsGone(Found found) {
    return ArchiveProbe.isShownBy(archive) && look().equals(found);
  }

  /**
   * One node that has found its folder to be a copy speaks for its whole data center. A refusal in
   * the name of a node that has found no such thing is another cluster's.
   */
  private Ownership judgeFirstClaim(Claim own, Answers answers) {
    Ownership verdict = judgeOwnFolder(own, answers.atHome());
    if (verdict != Ownership.OWNED && !isNewSideOfOwners(own, answers.owners())) {
      return verdict;
    }
    return Arrays.stream(layout.nodes(home, Role.LOG))
            .filter(node ->
                node == host.node() ? !looksOriginal : !answers.lookOriginal().contains(node))
            .anyMatch(node -> own.rivalIn(notice(node, REFUSED)) != null)
        ? Ownership.FOREIGN
        : Ownership.OWNED;
  }

  /** A refusal is kept among the claims, so it outlasts a restart, and ends as a claim does. */
  private Ownership judgeOwnFolder(Claim own, Set<Integer> answering) {
    if (hasMetClaimsOf(own)) {
      rememberClaims(own);
      return isUnproven(own) ? Ownership.FOREIGN : Ownership.OWNED;
    }
    Ownership verdict = earlierOwner.judge(answering);
    looksOriginal = verdict != Ownership.FOREIGN;
    if (verdict == Ownership.FOREIGN) {
      own.putIn(notice(host.node(), hadLog && earlierOwner.knewThisNode() ? REFUSED : UNPROVEN));
      saveRefusal(own);
    }
    return verdict;
  }

  /**
   * Whether the folder has a stamp in this archive. One that was moved or mounted anew has another
   * identity, but this node's objects among its claims still name the former one.
   */
  private boolean hasMetClaimsOf(Claim own) {
    return saved.stampIn(own.identity()) > 0
        || (saved.stamp() > 0
            && Stream.of(CLAIM, REFUSED, UNPROVEN)
                .map(suffix -> Claim.readFrom(notice(host.node(), suffix)))
                .anyMatch(it -> it != null && saved.stampIn(it.identity()) > 0));
  }

  private boolean isUnproven(Claim own) {
    return own.rivalIn(notice(host.node(), UNPROVEN)) != null;
  }

  /**
   * Whether the node has a new disk, and the other data center owns this very archive. Owners of
   * another archive prove nothing here: they may be of a copy that was given one for that side.
   */
  private boolean isNewSideOfOwners(Claim own, List<Owner> owners) {
    return owners.size() >= WITNESSES
        && (!hadLog || isUnproven(own))
        && owners.stream().filter(it -> renewsHere(it, own)).limit(WITNESSES).count() == WITNESSES
        && earlierOwner.hasStopped();
  }

  private boolean renewsHere(Owner owner, Claim own) {
    Claim claim = own.rivalIn(notice(owner.node(), CLAIM));
    return claim != null
        && !owner.runs().isEmpty()
        && owner.runs().getFirst().stamp() == claim.stamp();
  }

  /** Returns whether the node is the owner now. A disk that fails costs no claim that it has. */
  private boolean renew(Found found, List<Owner> owners) {
    long last = Math.max(saved.stamp(), found.held() == null ? 0 : found.held().stamp());
    // After an operator has deleted the claim, the clock still puts this stamp above the old ones.
    long stamp = Math.max(last + 1, host.wallMillis());
    if (runId == 0) {
      runId = Bytes.mix(found.own().holder() + host.node(), stamp);
    }
    Stream<Run> known =
        Stream.concat(saved.runs().stream(), owners.stream().flatMap(it -> it.runs().stream()));
    try {
      save(saved.renewed(found.own().identity(), stamp, new Run(runId, stamp).before(known)));
    } catch (UncheckedIOException e) {
      LOG.debug("The stamp of the archive's claim cannot be saved", e);
      return found.isOwn() && keepsToArchiveOf(found);
    }
    if (!keepsToArchiveOf(found)) {
      return false;
    }
    long earliest = found.held() == null ? Math.min(founding, stamp) : found.held().founding();
    founding = owners.stream().map(Owner::founding).reduce(earliest, Math::min);
    found.own().at(stamp, founding).putIn(notice(host.node(), CLAIM));
    owners.stream()
        .filter(Owner::isAbroad)
        .flatMap(it -> it.runs().stream())
        .findFirst()
        .ifPresent(run -> notice(host.node(), ABROAD).put(run.id(), run.stamp()));
    return true;
  }

  /** Returns false if a mount has changed the archive since this round's look. */
  private boolean keepsToArchiveOf(Found found) {
    String identity = archive.identity();
    if (hash(identity) != found.own().identity()) {
      return false;
    }
    archive.limitOwnershipTo(identity);
    ownedIdentity = found.own().identity();
    return true;
  }

  private void save(Saved next) {
    file().replaceDurably(next);
    saved = next;
  }

  private Saved readSaved() {
    try {
      Saved found = host.disk().list().contains(FOLDER) ? file().read() : null;
      return found == null ? NEVER_CLAIMED : found;
    } catch (DamagedData e) {
      LOG.warn("This node needs its peers to claim its archive: {}", e.getMessage());
      return NEVER_CLAIMED;
    }
  }

  /** It has a folder of its own, since the roots of all file systems may have one identity. */
  private SmallFile<Saved> file() {
    return new SmallFile<>(
        host.disk().folder(FOLDER), "stamp", 1, Codec.of(Saved.class).paddedWithZeros(2));
  }

  private Notice notice(int node, String suffix) {
    return new Notice(archive, claimsOf(layout.node(node).dc()) + layout.nameOf(node) + suffix);
  }

  private static long hash(String text) {
    return text.chars().asLongStream().reduce(1, Bytes::mix);
  }
}
