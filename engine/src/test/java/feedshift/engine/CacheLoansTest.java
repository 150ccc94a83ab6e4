package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CacheLoansTest {
  private static final int CACHE_BYTES = 1 << 20;
  private static final int LOAN_BYTES = CACHE_BYTES / 16;

  private final Host host = Counting.withCache(new SimWorld(1).host(0), CACHE_BYTES);
  private final CacheLoans loans = CacheLoans.of(host);
  private final List<CacheLoans.Loan> held = new ArrayList<>();

  private CacheLoans.Loan borrow() {
    return loans.borrow(
        LOAN_BYTES,
        recalled -> {
          held.remove(recalled);
          recalled.close();
        });
  }

  private void borrowAll() {
    for (CacheLoans.Loan loan = borrow(); loan != null; loan = borrow()) {
      held.add(loan);
    }
  }

  @Test
  void lendsNoMoreThanTheCacheHas() {
    borrowAll();
    assertThat(held).hasSize(16);

    held.removeLast().close();
    assertThat(borrow()).isNotNull();
    assertThat(borrow()).isNull();
  }

  @Test
  void aNewFileGetsItsWholeShareAndNoMoreIsRecalledThanThatTakes() {
    borrowAll();
    RowStore store =
        RowStore.open(
            host,
            host.disk(),
            Model.TABLES,
            new RowStore.Options(0, Duration.ofSeconds(30), () -> Pacer.NONE, _ -> {}));
    store.cache(List.of(new HotTable(Model.JOINED, 1)));
    try (RunBuilder run = store.newRun(Long.MAX_VALUE, Pacer.NONE)) {
      CellSink cells = run.table(Model.JOINED);
      for (int row = 0; row < 500; row++) {
        cells.add(row, 0, new byte[1000], 0, 1000);
      }
      store.append(run.finish(), new byte[] {1});
    }

    NodeCache cache = NodeCache.of(host);
    long taken = cache.sum(part -> part.taken);
    assertThat(taken).isGreaterThan(500_000).isEqualTo(cache.sum(part -> part.size));
    assertThat(held).hasSize((int) ((CACHE_BYTES - taken) / LOAN_BYTES));
    assertThat(borrow()).isNull();
  }
}
