import com.google.protobuf.UnsafeByteOperations;
import feedshift.core.FeedEntries;
import feedshift.core.LogApi;
import feedshift.core.StoreApi;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Codec;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;

/** Writes and reads the three hot messages with each codec. Run protoc on hot.proto first. */
public class CodecBench {
  static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final byte[] BUFFER = new byte[1 << 16];
  static volatile Object sink;
  static int size;

  public static void main(String[] args) throws Exception {
    Random random = new Random(1);
    List<byte[]> bodies = new ArrayList<>();
    long[] entries = new long[51 * FeedEntries.WIDTH];
    for (int i = 0; i < 51; i++) {
      FeedEntries.set(entries, i, 1767225600000L - i * 9000L, random.nextLong(1L << 62), random.nextLong(1L << 62), random.nextInt(1 << 24));
      bodies.add(new byte[50 + random.nextInt(300)]);
    }
    var gathered = new StoreApi.Gathered(random.longs(100, 0, 200).toArray(), bodies.subList(0, 50),
        random.longs(330, 0, 200).toArray(), new long[0], random.longs(200, 0, 100_000).toArray());
    var row = new StoreApi.FeedRow(123456, entries, new long[0]);
    var append = new LogApi.Append(1, new byte[4000]);
    compare(gathered, StoreApi.Gathered.class, () -> {
      var out = Hot.Gathered.newBuilder();
      each(gathered.postCounters(), out::addPostCounters);
      gathered.bodies().forEach(body -> out.addBodies(UnsafeByteOperations.unsafeWrap(body)));
      each(gathered.userCounters(), out::addUserCounters);
      each(gathered.tagged(), out::addTagged);
      var in = Hot.Gathered.parser().parseFrom(BUFFER, 0, write(out.build()));
      return args.length > 0 ? in : new StoreApi.Gathered(longs(in.getPostCountersCount(), in::getPostCounters),
          in.getBodiesList().stream().map(body -> body.toByteArray()).toList(),
          longs(in.getUserCountersCount(), in::getUserCounters), new long[0], longs(in.getTaggedCount(), in::getTagged));
    });
    compare(row, StoreApi.FeedRow.class, () -> {
      var out = Hot.FeedRow.newBuilder().setValidThrough(row.validThrough());
      each(row.entries(), out::addEntries);
      var in = Hot.FeedRow.parser().parseFrom(BUFFER, 0, write(out.build()));
      return args.length > 0 ? in : new StoreApi.FeedRow(in.getValidThrough(), longs(in.getEntriesCount(), in::getEntries), new long[0]);
    });
    compare(append, LogApi.Append.class, () -> {
      var out = Hot.Append.newBuilder().setPartition(1).setEvents(UnsafeByteOperations.unsafeWrap(append.events()));
      var in = Hot.Append.parser().parseFrom(BUFFER, 0, write(out.build()));
      return args.length > 0 ? in : new LogApi.Append(in.getPartition(), in.getEvents().toByteArray(), in.getIsBulk());
    });
  }

  static int write(com.google.protobuf.MessageLite message) throws Exception {
    var out = com.google.protobuf.CodedOutputStream.newInstance(BUFFER);
    message.writeTo(out);
    return size = out.getTotalBytesWritten();
  }

  static void each(long[] values, LongConsumer add) {
    for (long value : values) add.accept(value);
  }

  static long[] longs(int count, IntToLongFunction get) {
    long[] values = new long[count];
    Arrays.setAll(values, get);
    return values;
  }

  static <T> Callable<Object> trip(Codec<T> codec, T value) {
    ByteWriter out = new ByteWriter();
    return () -> {
      codec.write(value, out.clear());
      return codec.read(new ByteReader(out.array(), 0, size = out.size()));
    };
  }

  static <T> void compare(T value, Class<T> type, Callable<Object> protobuf) throws Exception {
    List<Callable<Object>> trips = List.of(trip(Codec.of(type), value), trip(Codec.ofMessage(type), value), protobuf);
    long[][] nanos = new long[3][15];
    for (int round = 0; round < 15; round++) {
      for (int way = 0; way < 3; way++) {
        long start = THREADS.getCurrentThreadCpuTime();
        long bytes = THREADS.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < 20_000; i++) sink = trips.get(way).call();
        nanos[way][round] = (THREADS.getCurrentThreadCpuTime() - start) / 20_000;
        if (round == 14) {
          Arrays.sort(nanos[way]);
          System.out.printf("%s %s: median %d ns, least %d ns, %d bytes, %d allocated%n", type.getSimpleName(),
              List.of("packed", "with lengths", "protobuf").get(way), nanos[way][7], nanos[way][0], size,
              (THREADS.getCurrentThreadAllocatedBytes() - bytes) / 20_000);
        }
      }
    }
  }
}
