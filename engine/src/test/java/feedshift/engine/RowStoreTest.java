package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.DamagedData;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimDisk;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RowStoreTest {
  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  private record Pin(Snapshot snapshot, Model model) {}

  @ParameterizedTest
  @MethodSource("seeds")
  void everyKeptVersionAndPinReadsAsItsModel(int seed) {
    Rig rig = new Rig(seed, 500L << (seed % 8));
    SplittableRandom random = rig.random;
    List<Pin> pins = new ArrayList<>();
    long oldest = 0;
    for (int step = 0; step < 120; step++) {
      rig.append(random.nextInt(4) == 0 ? 0 : 12, random.nextInt(10) == 0);
      rig.world.runFor(Duration.ofNanos(1L << random.nextInt(10, 29)));
      long newest = rig.store.version();
      long version = random.nextLong(oldest, newest + 1);
      switch (random.nextInt(12)) {
        case 0, 1 -> {
          oldest = version;
          rig.store.forgetBefore(oldest);
        }
        case 2 -> pins.add(new Pin(rig.store.pin(version), rig.modelOf(version)));
        case 3, 4, 5 -> rig.check(version);
        case 6 -> rig.starved = true;
        case 7 -> rig.endStarvation();
        default -> assertThat(newest).isEqualTo(step + 1);
      }
      assertThat(rig.store.read(oldest - 1)).isNull();
      assertThat(rig.store.read(newest + 1)).isNull();
    }
    rig.endStarvation();
    rig.settle();
    if (seed % 2 == 0) {
      rig.store.close();
    }
    for (Pin pin : pins) {
      pin.model().check(pin.snapshot(), random);
      pin.snapshot().close();
    }
    rig.world.runFor(Duration.ofSeconds(1));
    if (seed % 2 == 1) {
      assertThat(rig.rowFiles()).hasSizeBetween(1, 7);
    }
    assertThat(rig.damage).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void powerLossAtAnyPointLeavesAPrefixWithItsPosition(int seed) {
    Rig rig = new Rig(seed, 3000);
    for (int life = 0; life < 12; life++) {
      int durable = rig.appended();
      rig.disk.cutPowerAfter(rig.random.nextInt(100));
      try {
        for (int step = 0; step < 25 && rig.world.isUp(0); step++) {
          rig.append(rig.random.nextInt(4) == 0 ? 0 : 8, rig.random.nextInt(6) == 0);
          rig.store.forgetBefore(rig.store.version());
          rig.world.runFor(Duration.ofNanos(1L << rig.random.nextInt(10, 29)));
        }
      } catch (SimDisk.PowerCut inBuilder) {
        rig.world.kill(0);
      }
      rig.losePowerAndOpen();
      assertThat(rig.appended()).isGreaterThanOrEqualTo(durable);
      rig.check(0);
    }
    assertThat(rig.appended()).isPositive();
  }

  @Test
  void runsAppendedTogetherSurviveTogetherOrNotAtAll() {
    Rig rig = new Rig(1, 1 << 20);
    rig.appendTogether(8);
    rig.world.runFor(Duration.ofMillis(100));
    rig.losePowerAndOpen();
    assertThat(rig.appended()).isZero();
    rig.check(0);

    rig.appendTogether(8);
    rig.settle();
    rig.losePowerAndOpen();
    assertThat(rig.appended()).isOne();
    rig.check(0);
  }

  @Test
  void aCompactionAfterARestartKeepsWhatWasSavedBeforeRunsAppendedTogether() {
    for (int seed = 0; seed < 10; seed++) {
      Rig rig = new Rig(seed, 1 << 20);
      for (int file = 0; file < 7; file++) {
        rig.append(8, true);
      }
      rig.settle();
      rig.losePowerAndOpen();
      rig.appendTogether(8);
      rig.world.runFor(Duration.ofMillis(100));
      rig.losePowerAndOpen();
      assertThat(rig.appended()).isEqualTo(7);
      rig.check(0);
    }
  }

  @Test
  void anIdleStoreSavesItsRunsAndThePositionOfEmptyOnes() {
    Rig rig = new Rig(1, 1 << 20);
    rig.append(50, false);
    rig.settle();
    long bytes = rig.store.bytes();
    rig.append(0, false);
    rig.append(0, true);
    rig.settle();
    assertThat(rig.store.bytes()).isEqualTo(bytes);
    rig.losePowerAndOpen();
    assertThat(rig.appended()).isEqualTo(3);
    rig.check(0);
  }

  @Test
  void aFewLargeRunsAreNotRewritten() {
    Rig rig = new Rig(2, 1000);
    for (int i = 0; i < 6; i++) {
      rig.append(500, true);
    }
    List<String> written = rig.rowFiles();
    rig.settle();
    assertThat(rig.rowFiles()).isNotEmpty().isEqualTo(written);
  }

  @Test
  void starvedBackgroundThreadsDoNotLetMemoryGrow() {
    Rig rig = new Rig(3, 5000);
    rig.starved = true;
    for (int i = 0; i < 100; i++) {
      rig.append(10, false);
      rig.world.runFor(Duration.ofMillis(1));
      assertThat(rig.store.isBehind()).isFalse();
    }
    rig.losePowerAndOpen();
    assertThat(rig.appended()).isGreaterThan(70);
    rig.check(0);
  }

  @Test
  void noFlushTakesAWorkerHoweverUrgentItIs() {
    Rig rig = new Rig(3, 5000);
    rig.starved = true;
    rig.starvesFlushers = true;
    for (int i = 0; i < 100; i++) {
      rig.append(10, false);
      rig.world.runFor(Duration.ofMillis(1));
    }
    assertThat(rig.rowFiles()).isEmpty();

    rig.endStarvation();
    rig.settle();
    assertThat(rig.store.isBehind()).isFalse();
    rig.losePowerAndOpen();
    assertThat(rig.appended()).isEqualTo(100);
  }

  @Test
  void aFullDiskHoldsAppendersBackUntilThereIsRoom() {
    Rig rig = new Rig(4, 2000);
    rig.append(50, true);
    rig.settle();
    List<String> files = rig.rowFiles();
    rig.disk.setCapacity(rig.disk.usedBytes() + 100);
    assertThatThrownBy(() -> rig.append(500, true)).isInstanceOf(UncheckedIOException.class);
    for (int i = 0; i < 40; i++) {
      rig.append(10, false);
      rig.world.runFor(Duration.ofMillis(200));
    }
    assertThat(rig.store.isBehind()).isTrue();
    assertThat(rig.rowFiles()).isEqualTo(files);
    rig.check(rig.store.version());

    rig.disk.setCapacity(Long.MAX_VALUE);
    rig.settle();
    assertThat(rig.store.isBehind()).isFalse();
    rig.losePowerAndOpen();
    assertThat(rig.appended()).isEqualTo(41);
    rig.check(0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aClosedStoreCannotTouchItsSuccessor(int seed) {
    Rig rig = new Rig(seed, 1000);
    for (int i = 0; i < 20; i++) {
      rig.append(10, i % 3 == 0);
      rig.world.runFor(Duration.ofNanos(rig.random.nextInt(1_000_000)));
    }
    Pin pin = new Pin(rig.store.pin(20), rig.modelOf(20));
    RunBuilder late = rig.store.newRun(Long.MAX_VALUE, Pacer.NONE);
    rig.store.close();
    assertThat(rig.store.read(20)).isNull();
    if (seed % 2 == 0) {
      rig.disk.delete("s");
    }
    rig.open();
    for (int i = 0; i < 20; i++) {
      rig.append(10, true);
    }
    assertThatThrownBy(() -> pin.model().build(late)).isInstanceOf(CancellationException.class);
    pin.model().check(pin.snapshot(), rig.random);
    pin.snapshot().close();
    int appended = rig.appended();
    rig.settle();
    rig.losePowerAndOpen();
    assertThat(rig.appended()).isEqualTo(appended);
    rig.check(0);
  }

  @Test
  void closingInTheMiddleOfAFlushLeavesTheSuccessorAlone() {
    Rig rig = new Rig(5, 3 << 20);
    Model large = new Model();
    for (int row = 0; row < 400; row++) {
      large.cells(Model.JOINED).put(new Model.Key(row, 0), "x".repeat(10_000));
    }
    AtomicInteger steps = new AtomicInteger();
    rig.pacer =
        () -> {
          if (steps.incrementAndGet() == 2) {
            assertThat(rig.rowFiles()).containsExactly("s/0.rows");
            rig.store.close();
            rig.disk.delete("s");
            rig.open();
            rig.append(100, true);
          }
        };
    rig.append(large, false);
    rig.settle();
    assertThat(steps).hasValue(2);
    rig.losePowerAndOpen();
    assertThat(rig.appended()).isEqualTo(1);
    assertThat(rig.rowFiles()).containsExactly("s/0.rows");
    rig.check(0);
  }

  @Test
  void aClosedStoreLetsGoOfItsOwnerBeforeTheNextFlushIsDue() {
    Rig rig = new Rig(7, 0);
    WeakReference<?> owner = openAndClose(rig);
    rig.world.runFor(Duration.ofMillis(1));
    for (int tries = 0; tries < 10 && owner.get() != null; tries++) {
      System.gc();
    }
    assertThat(owner.get()).isNull();
    rig.check(0); // the node lives on, timers and all
  }

  private static WeakReference<?> openAndClose(Rig rig) {
    List<DamagedData> owner = new ArrayList<>();
    RowStore.Options options =
        new RowStore.Options(0, Duration.ofHours(1), () -> Pacer.NONE, owner::add);
    Store store = RowStore.open(rig.world.host(0), rig.disk.folder("c"), Model.TABLES, options);
    rig.world.runFor(Duration.ofMillis(1));
    store.close();
    return new WeakReference<>(owner);
  }

  @Test
  void runsThatCancelOutLeaveNoFileButKeepTheirPosition() {
    Rig rig = new Rig(6, 0);
    Table vanishing = new Table(0, "vanishing", true, (Table.RowMerger) (_, _, _, _) -> {});
    RowStore.Options options =
        new RowStore.Options(1 << 20, Rig.FLUSH_EVERY, () -> Pacer.NONE, rig.damage::add);
    Store store =
        RowStore.open(rig.world.host(0), rig.disk.folder("v"), List.of(vanishing), options);
    for (byte i = 1; i <= 2; i++) {
      RunBuilder builder = store.newRun(0, Pacer.NONE);
      builder.table(vanishing).add(7, 0, new byte[1], 0, 1);
      store.append(builder.finish(), new byte[] {i});
    }
    rig.settle();
    rig.world.powerLoss(0);
    store = RowStore.open(rig.world.host(0), rig.disk.folder("v"), List.of(vanishing), options);
    assertThat(store.position()).containsExactly(2);
    assertThat(rig.rowFiles()).isEmpty();
  }
}
