package feedshift.store.ship;

import feedshift.core.api.ControlApi.ShardPlan;
import feedshift.core.api.Cut;
import feedshift.core.api.ShipApi;
import feedshift.core.config.Layout;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.NewerFormat;
import feedshift.runtime.Refused;
import feedshift.store.copies.Copies;
import feedshift.store.copies.CutHistory;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each empty copy of a moved shard from its replay, and fetches a sibling's files for it, one
 * shard at a time. A copy goes to the log if the plan says so, or once no sibling has lent anything
 * for a while. So no long replay begins while a quicker copy could still need the turn.
 */
final class Borrower {
  private static final Logger LOG = LoggerFactory.getLogger(Borrower.class);
  private static final Duration LEND_TIMEOUT = Duration.ofSeconds(1);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** After such a gap in control's answers, this node may have been the one that was away. */
  private static final long ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long FIRST_WAIT_FOR_ROOM_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MOST_DOUBLINGS = 9;

  /** A shard's way to a verified copy, which may take several tries. */
  private static final class Repair {
    final Siblings.Tries tries = new Siblings.Tries();
    ShardReplica copy;

    /** Whether the copy is empty, and kept from its replay. */
    boolean isHeld;

    long patientUntil;
    long retryAt;

    /** The size of the files that last did not fit, or 0, and how often they have not. */
    long lackedBytes;

    int lacks;
    String lastFailure = "no sibling has a verified copy";

    Repair(ShardReplica copy) {
      this.copy = copy;
    }
  }

  private final StoreNode node;
  private final Host host;
  private final Layout layout;
  private final Copies copies;
  private final CutHistory cuts;
  private final IntFunction<ShardPlan> plans;
  private final ByteRate rate;
  private final Consumer<ShardReplica> onFilled;
  private final Siblings siblings;
  private final Map<Integer, Repair> repairs = new TreeMap<>();

  /** The repair that is asking for a loan, or has the download. */
  private @Nullable Repair current;

  private @Nullable Download download;
  private long downloads;
  private long answeredAt;

  Borrower(
      StoreNode node,
      Copies copies,
      CutHistory cuts,
      IntFunction<ShardPlan> plans,
      ByteRate rate,
      Consumer<ShardReplica> onFilled) {
    this.node = node;
    host = node.host();
    layout = node.layout();
    this.copies = copies;
    this.cuts = cuts;
    this.plans = plans;
    this.rate = rate;
    this.onFilled = onFilled;
    siblings = new Siblings(layout, host.node());
  }

  /** See {@link Shipping#run}. */
  void run(long controlAnsweredAt) {
    if (controlAnsweredAt - answeredAt
        > ABSENCE_NANOS + TimeUnit.MILLISECONDS.toNanos(layout.slackMillis())) {
      repairs.values().forEach(this::renewPatience);
    }
    answeredAt = controlAnsweredAt;
    repairs.values().removeIf(this::isOver);
    for (ShardReplica copy : copies.all()) {
      Repair repair = repairs.get(copy.shard);
      if (!copy.isVouched && (repair == null || !repair.copy.equals(copy))) {
        meet(copy);
      }
    }
    if (download != null && current != null && !mayBorrow(current)) {
      download.cancel();
    }
    repairs.values().stream().filter(repair -> repair.isHeld).forEach(this::reconsider);
    startNext();
  }

  /** The part of a copy's files that has arrived. */
  double progress(ShardReplica copy) {
    return download != null && current != null && current.copy.equals(copy)
        ? download.progress()
        : 0;
  }

  private boolean isOver(Repair repair) {
    boolean isOver =
        repair.copy.isVouched
            || Arrays.stream(planOf(repair).holders()).noneMatch(each -> each == host.node());
    if (isOver) {
      release(repair);
    }
    return isOver;
  }

  /** Takes on a copy that has just been opened. */
  private void meet(ShardReplica copy) {
    Repair repair = repairs.computeIfAbsent(copy.shard, _ -> new Repair(copy));
    release(repair);
    repair.copy = copy;
    if (Arrays.stream(copy.positions).sum() == 0 && planOf(repair).rowsAreRead()) {
      repair.isHeld = true;
      repair.retryAt = host.nanoTime();
      renewPatience(repair);
      cuts.holdBack(copy);
    }
  }

  private void reconsider(Repair repair) {
    ShardPlan plan = planOf(repair);
    Cut newest = cuts.newest();
    if (!plan.rowsAreRead()
        || (plan.bars(host.node()) && !plan.letsBorrow(host.node()))
        || (newest != null && newest.events() == 0)) {
      release(repair);
    } else if (!plan.bars(host.node())
        || plan.paused()
        || download != null
        || repair.lackedBytes > 0) {
      // Until the plan bars it, control has not heard that the copy is new.
      renewPatience(repair);
    } else if (answeredAt - repair.patientUntil > 0) {
      LOG.warn(
          "shard {} gets no sibling's files, and is replayed: {}",
          repair.copy.shard,
          repair.lastFailure);
      release(repair);
    }
  }

  private void renewPatience(Repair repair) {
    repair.patientUntil = host.nanoTime() + PATIENCE_NANOS;
  }

  /** A wait for room ends as soon as the files would fit. */
  private boolean isDue(Repair repair) {
    return host.nanoTime() - repair.retryAt >= 0
        || (repair.lackedBytes > 0 && freeFor(repair) >= repair.lackedBytes);
  }

  private void release(Repair repair) {
    if (repair.isHeld) {
      repair.isHeld = false;
      repair.copy.endWaitForDisk();
      cuts.release(repair.copy);
    }
  }

  private boolean mayBorrow(Repair repair) {
    ShardPlan plan = planOf(repair);
    return repair.isHeld
        && !repair.copy.isClosed()
        && plan.letsBorrow(host.node())
        && !plan.paused();
  }

  private void startNext() {
    if (current == null) {
      repairs.values().stream()
          .filter(repair -> mayBorrow(repair) && isDue(repair))
          .filter(repair -> siblings.best(planOf(repair), repair.tries).isPresent())
          .min(Comparator.comparingLong(repair -> repair.retryAt))
          .ifPresent(this::askForLoan);
    }
  }

  private void askForLoan(Repair repair) {
    int lender = siblings.best(planOf(repair), repair.tries).orElseThrow();
    siblings.asked(lender);
    current = repair;
    repair.lackedBytes = 0;
    node.loop()
        .call(
            lender,
            ShipApi.LEND,
            new ShipApi.LoanQuery(repair.copy.shard, copies.lineage()),
            LEND_TIMEOUT.plusMillis(layout.slackMillis()),
            loan -> take(repair, lender, loan),
            refusal -> {
              blame(repair, lender, refusal);
              endTurn(repair);
            });
  }

  private void take(Repair repair, int lender, ShipApi.Loan loan) {
    long bytes = Arrays.stream(loan.sizes()).sum();
    if (!mayBorrow(repair) || !hasRoom(repair, bytes)) {
      node.loop().send(lender, ShipApi.RENEW, new ShipApi.Renewal(loan.id(), false));
      endTurn(repair);
      return;
    }
    long began = host.nanoTime();
    ShardReplica empty = repair.copy;
    IncomingFiles files =
        new IncomingFiles(
            copies.inbox(downloads++, empty.shard), layout, empty.owner, lender, loan);
    LOG.info("shard {}: copying {} MiB from {}", empty.shard, bytes >> 20, layout.nameOf(lender));
    download =
        new Download(
            node,
            lender,
            loan,
            rate,
            files,
            failure -> {
              download = null;
              try {
                adopt(repair, empty, files, failure);
                // If the files turn out damaged, the next try goes to another sibling.
                repair.tries.count(lender);
                LOG.info(
                    "shard {}: copied in {} ms",
                    empty.shard,
                    (host.nanoTime() - began) / 1_000_000);
              } catch (RuntimeException e) {
                host.background().execute(files::delete);
                failed(repair, lender, e);
              }
              endTurn(repair);
            });
    download.start();
  }

  /** A replay would need more room than the files do, so a copy that lacks it waits. */
  private boolean hasRoom(Repair repair, long bytes) {
    repair.copy.endWaitForDisk();
    if (freeFor(repair) < bytes) {
      repair.lackedBytes = bytes;
      repair.lacks++;
      waitForDisk(repair, node.reserve().lackOf(repair.copy));
      return false;
    }
    return true;
  }

  private long freeFor(Repair repair) {
    return node.reserve().freeFor(List.of(repair.copy));
  }

  private void adopt(
      Repair repair, ShardReplica empty, IncomingFiles files, @Nullable RuntimeException failure) {
    if (failure != null) {
      throw failure;
    }
    if (empty.isClosed() || !mayBorrow(repair)) {
      throw new CancellationException();
    }
    ShardReplica filled = copies.replace(empty, files.inbox());
    filled.measure(host.nanoTime(), true);
    meet(filled);
    repair.lastFailure = "the files that it got were not sound";
    if (!repair.isHeld) {
      onFilled.accept(filled);
    }
  }

  private void failed(Repair repair, int lender, RuntimeException failure) {
    switch (failure) {
      case CancellationException _ -> {}
      case UncheckedIOException fault ->
          waitForDisk(
              repair, String.valueOf(Objects.requireNonNull(fault.getCause()).getMessage()));
      case Refused _, DamagedData _, NewerFormat _ -> {
        repair.tries.count(lender);
        blame(repair, lender, failure);
        LOG.warn("shard {}: the copying has failed: {}", repair.copy.shard, repair.lastFailure);
      }
      default -> throw failure;
    }
  }

  private void waitForDisk(Repair repair, String why) {
    renewPatience(repair);
    repair.copy.waitForDisk(
        "disk is short on %s: %s".formatted(layout.nameOf(host.node()), why),
        true,
        host.nanoTime());
  }

  private void blame(Repair repair, int lender, RuntimeException failure) {
    siblings.failed(lender);
    repair.lastFailure = layout.nameOf(lender) + ": " + failure.getMessage();
  }

  private void endTurn(Repair repair) {
    long wait =
        repair.lackedBytes == 0
            ? RETRY_NANOS
            : FIRST_WAIT_FOR_ROOM_NANOS << Math.min(repair.lacks, MOST_DOUBLINGS);
    repair.retryAt = host.nanoTime() + wait;
    current = null;
    startNext();
  }

  private ShardPlan planOf(Repair repair) {
    return plans.apply(repair.copy.shard);
  }
}
