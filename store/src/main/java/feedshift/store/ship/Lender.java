package feedshift.store.ship;

import feedshift.core.api.DcState;
import feedshift.core.api.ShipApi;
import feedshift.core.config.Layout;
import feedshift.engine.RowStore;
import feedshift.engine.SavedFiles;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import feedshift.store.copies.Copies;
import feedshift.store.copies.Mark;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Keeps the files of verified copies for the siblings that copy them, and reads them out. */
final class Lender {
  /** A loan keeps files that merges have replaced, so a dead borrower must not hold it for long. */
  static final Duration LEASE = Duration.ofSeconds(15);

  private static final class Lease {
    final ShardReplica copy;
    final SavedFiles files;
    long endsAt;
    int reads;

    Lease(ShardReplica copy, SavedFiles files, long endsAt) {
      this.copy = copy;
      this.files = files;
      this.endsAt = endsAt;
    }
  }

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Copies copies;
  private final IntPredicate isBarred;
  private final ByteRate rate;
  private final Map<Long, Lease> leases = new LinkedHashMap<>();
  private boolean hasPlan;

  /** {@code isBarred} says whether control doubts this node's copy of a shard. */
  Lender(StoreNode node, Copies copies, IntPredicate isBarred, ByteRate rate) {
    host = node.host();
    loop = node.loop();
    layout = node.layout();
    this.copies = copies;
    this.isBarred = isBarred;
    this.rate = rate;
    host.serve(ShipApi.LEND, (_, query) -> CompletableFuture.supplyAsync(() -> lend(query), loop));
    host.serve(
        ShipApi.PIECE,
        (_, query) -> CompletableFuture.completedFuture(query).thenComposeAsync(this::read, loop));
    host.serve(
        ShipApi.RENEW, (_, query) -> CompletableFuture.supplyAsync(() -> renew(query), loop));
  }

  /** Lets go of the files of the loans that have ended. Call it only once there is a plan. */
  void sweep() {
    hasPlan = true;
    leases
        .values()
        .removeIf(lease -> {
          boolean isOver = lease.reads == 0 && !holds(lease);
          if (isOver) {
            lease.files.close();
          }
          return isOver;
        });
  }

  private boolean holds(Lease lease) {
    return host.nanoTime() - lease.endsAt < 0 && mayLend(lease.copy);
  }

  /**
   * A copy may lend while it catches up after a restart. One that is short of disk needs the space
   * that a loan would keep.
   */
  private boolean mayLend(ShardReplica copy) {
    return hasPlan
        && !copy.isClosed()
        && copy.isVouched
        && !copy.waitsForDisk(host.nanoTime())
        && !isBarred.test(copy.shard);
  }

  private ShipApi.Loan lend(ShipApi.LoanQuery query) {
    DcState.requireLineage(query.lineage(), copies.lineage());
    ShardReplica copy = copies.get(query.shard());
    if (copy == null || !mayLend(copy)) {
      throw new Refused(Refused.Reason.NOT_READY, "it has no verified copy");
    }
    RowStore store = (RowStore) copy.store;
    // Files that hold no event would leave the borrower as empty as it is.
    if (Arrays.stream(Mark.decode(store.savedPosition(), layout).positions()).sum() == 0) {
      store.saveSoon();
      throw new Refused(Refused.Reason.NOT_READY, "its copy is not saved yet");
    }
    // A counter could give a number again after a restart, for other files.
    long id = loop.random().nextLong(Long.MAX_VALUE);
    SavedFiles files = store.savedFiles();
    leases.put(id, new Lease(copy, files, host.nanoTime() + LEASE.toNanos()));
    return new ShipApi.Loan(id, files.sizes(), files.position(), copy.origins);
  }

  private Method.None renew(ShipApi.Renewal renewal) {
    Lease lease = leases.get(renewal.loan());
    if (lease != null) {
      lease.endsAt = host.nanoTime() + (renewal.isNeeded() ? LEASE.toNanos() : 0);
    }
    return Method.NONE;
  }

  private CompletableFuture<ShipApi.Piece> read(ShipApi.PieceQuery query) {
    Lease lease = leases.get(query.loan());
    if (lease == null || !holds(lease)) {
      throw new Refused(Refused.Reason.NOT_READY, "it no longer keeps those files");
    }
    CompletableFuture<ShipApi.Piece> answer = new CompletableFuture<>();
    lease.reads++;
    // The background threads may all be resting in paced work, for longer than a borrower waits.
    loop.schedule(
        rate.book(query.length()),
        () ->
            loop.offload(
                host.diskReaders(),
                () -> lease.files.read(query.file(), query.position(), query.length()),
                bytes -> {
                  lease.reads--;
                  answer.complete(new ShipApi.Piece(bytes));
                },
                failure -> {
                  lease.reads--;
                  answer.completeExceptionally(
                      new Refused(Refused.Reason.FAILED, failure.toString()));
                }));
    return answer;
  }
}
