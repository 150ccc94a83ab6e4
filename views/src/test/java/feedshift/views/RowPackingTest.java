package feedshift.views;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.FollowState;
import feedshift.core.event.PostState;
import feedshift.core.feed.FeedKey;
import feedshift.core.feed.RestaurantTag;
import feedshift.engine.CellSink;
import feedshift.engine.Packing;
import feedshift.engine.RowFileCells;
import feedshift.engine.RowStore;
import feedshift.engine.RunBuilder;
import feedshift.engine.SavedFiles;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.views.digest.Digest;
import feedshift.views.digest.ScanMeter;
import feedshift.views.digest.Sums;
import feedshift.views.feeds.Chunk;
import feedshift.views.feeds.FeedTables;
import feedshift.views.feeds.Markers;
import feedshift.views.feeds.RowHash;
import feedshift.views.feeds.RowWriter;
import feedshift.views.posts.PostBodies;
import feedshift.views.sort.Workspace;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Row files give back just what they were given, in fewer bytes. */
class RowPackingTest {
  private static final long START = 1_735_689_600_000L;
  private static final long YEAR = Duration.ofDays(365).toMillis();
  private static final String[] WORDS =
      "the soup was good but our table waited an hour для супа 美味しい 🍜 again".split(" ", 0);

  private record Key(long row, long column) {}

  private record Entry(long row, FeedKey key, int tag, boolean isRemoval) {
    Entry untagged() {
      return new Entry(row, key, RestaurantTag.NONE, isRemoval);
    }
  }

  private SimWorld world = new SimWorld(1);
  private SplittableRandom random = new SplittableRandom(1);
  private boolean packs = true;
  private Packing.Level level = Packing.Level.WHOLE;
  private RowStore store = open();

  private RowStore open() {
    RowStore.Options options =
        new RowStore.Options(
            1 << 20,
            Duration.ofSeconds(1),
            () -> Pacer.NONE,
            damage -> {
              throw damage;
            });
    return RowStore.open(
        world.host(0),
        world.disk(0),
        Tables.all(),
        options.withPacking(() -> packs ? level : Packing.Level.NONE));
  }

  private void startAnew(long seed) {
    world = new SimWorld(seed);
    random = new SplittableRandom(seed);
    store = open();
  }

  /** Returns how many bytes it adds. A run that starts in memory reaches its file by a flush. */
  private long append(Table table, boolean isInMemory, Consumer<CellSink> cells) {
    long before = store.bytes();
    try (RunBuilder run = store.newRun(isInMemory ? 0 : Long.MAX_VALUE, Pacer.NONE)) {
      cells.accept(run.table(table));
      store.append(run.finish(), new byte[] {1});
    }
    restart();
    return store.bytes() - before;
  }

  private void restart() {
    store.forgetBefore(store.version());
    world.runFor(Duration.ofSeconds(5));
    store.close();
    store = open();
  }

  private long append(Table table, Map<Key, byte[]> cells) {
    return append(
        table,
        random.nextBoolean(),
        out -> cells.forEach((key, value) -> out.add(key.row, key.column, value, 0, value.length)));
  }

  private static NavigableMap<Key, byte[]> newCells() {
    return new TreeMap<>(Comparator.comparingLong(Key::row).thenComparingLong(Key::column));
  }

  /** Not negative, and of any width. */
  private long anyNumber() {
    return random.nextInt(8) == 0
        ? Long.MAX_VALUE - random.nextInt(2)
        : random.nextLong() >>> 1 >>> random.nextInt(64);
  }

  private LongUnaryOperator anyIdsByTime() {
    int shift = random.nextInt(1, 64);
    return switch (random.nextInt(5)) {
      case 0 -> _ -> anyNumber();
      case 1 -> _ -> random.nextLong() >>> shift;
      case 2 -> time -> time / 1000 + random.nextInt(3);
      case 3 -> time -> Long.MAX_VALUE - time;
      default -> this::snowflake;
    };
  }

  private long snowflake(long time) {
    return (time << 22 | random.nextInt(1 << 22)) & Long.MAX_VALUE;
  }

  private long anyTime(long span) {
    return random.nextInt(200) == 0
        ? random.nextLong(FeedKey.END_OF_TIME)
        : START + random.nextLong(span);
  }

  private void assertHolds(Table table, NavigableMap<Key, byte[]> cells) {
    try (Snapshot snapshot = store.read(store.version())) {
      Map<Key, byte[]> scanned = newCells();
      snapshot.scan(
          table,
          (row, column, value, at, length) ->
              scanned.put(new Key(row, column), Arrays.copyOfRange(value, at, at + length)),
          Pacer.NONE);
      assertThat(scanned.keySet().toArray()).isEqualTo(cells.keySet().toArray());
      cells.forEach((key, value) -> {
        assertThat(scanned.get(key)).isEqualTo(value);
        ByteReader found = snapshot.get(table, key.row, key.column);
        assertThat(
                new ByteWriter().put(found.array(), found.position(), found.remaining()).toArray())
            .isEqualTo(value);
        Key missing = new Key(key.row, key.column ^ 1);
        assertThat(snapshot.get(table, missing.row, missing.column) != null)
            .isEqualTo(cells.containsKey(missing));
      });
    }
  }

  @Property(tries = 300)
  void anyFollowsComeBack(@ForAll long seed) {
    startAnew(seed);
    LongUnaryOperator ids = anyIdsByTime();
    long span = 1L << random.nextInt(46);
    double restricted = seed % 2 == 0 ? 0 : random.nextDouble();
    NavigableMap<Key, byte[]> cells = newCells();
    for (int rows = random.nextInt(1, 100); rows > 0; rows--) {
      long row = anyNumber();
      for (int left = 1 + random.nextInt(1 << random.nextInt(8)); left > 0; left--) {
        long time = anyTime(span);
        long stamp = FollowState.stamp(time, random.nextBoolean());
        ByteWriter cell = FollowState.write(stamp, ids.applyAsLong(time), new ByteWriter());
        for (long kind = 1; kind <= 3 && random.nextDouble() < restricted; kind++) {
          FollowState.write(kind << 50 | stamp, anyNumber(), cell);
        }
        cells.put(new Key(row, anyNumber()), cell.toArray());
      }
    }

    append(FeedTables.FOLLOWS, cells);

    assertHolds(FeedTables.FOLLOWS, cells);
  }

  @Property(tries = 300)
  void anyFeedsComeBack(@ForAll long seed) {
    level = seed % 2 == 0 ? Packing.Level.LEAN : Packing.Level.WHOLE;
    startAnew(seed);
    List<Entry> entries = new ArrayList<>();
    for (int row = 0; row < 20; row++) {
      LongUnaryOperator ids = anyIdsByTime();
      long span = 1L << random.nextInt(46);
      long[] authors = new long[1 << random.nextInt(11)];
      int shift = random.nextInt(63);
      Arrays.setAll(authors, _ -> anyNumber() >>> shift);
      int tags = 1 << random.nextInt(25);
      boolean hasRemovals = random.nextBoolean();
      TreeSet<FeedKey> keys = new TreeSet<>();
      for (int left = 1 + random.nextInt(1 << random.nextInt(11)); left > 0; left--) {
        long time = anyTime(span);
        keys.add(new FeedKey(time, ids.applyAsLong(time), authors[random.nextInt(authors.length)]));
      }
      for (FeedKey key : keys) {
        entries.add(
            new Entry(
                row,
                key,
                (1 << 24) - 1 - random.nextInt(tags),
                hasRemovals && random.nextBoolean()));
      }
    }

    append(FeedTables.HOME, random.nextBoolean(), out -> write(entries, out));

    List<Entry> stored = storedEntries();
    assertThat(stored).hasSameSizeAs(entries);
    for (int i = 0; i < stored.size(); i++) {
      boolean mayLoseTag = level == Packing.Level.LEAN && stored.get(i).tag == RestaurantTag.NONE;
      assertThat(stored.get(i)).isEqualTo(mayLoseTag ? entries.get(i).untagged() : entries.get(i));
    }
    RowHash ofPlain = new RowHash();
    write(entries, hashing(ofPlain, seed));
    RowHash ofPacked = new RowHash();
    try (Snapshot snapshot = store.read(store.version())) {
      snapshot.scan(FeedTables.HOME, hashing(ofPacked, seed), Pacer.NONE);
    }
    assertThat(ofPacked.takeHash()).isEqualTo(ofPlain.takeHash());
    assertThat(ofPacked.takeEntries()).isEqualTo(entries.size());
  }

  @Example
  void feedsLoseTheirTagsAsTheyAreMergedAndNothingElse() {
    List<Entry> entries = new ArrayList<>();
    for (int row = 0; row < 20; row++) {
      for (int i = 0; i < 200; i++) {
        // The first row is a restaurant's, whose one tag costs nothing.
        int tag = row == 0 ? 7 : random.nextInt(1 << 20);
        entries.add(new Entry(row, new FeedKey(START - i, anyNumber(), i % 9), tag, false));
      }
    }
    Predicate<Entry> isNew = entry -> entry.row % 2 == 0 && entry.key.author() == 0;
    append(
        FeedTables.HOME,
        false,
        out -> write(entries.stream().filter(isNew.negate()).toList(), out));
    append(FeedTables.HOME, false, out -> write(entries.stream().filter(isNew).toList(), out));
    assertThat(storedEntries()).isEqualTo(entries);
    long bytesWithTags = store.bytes();
    long[] digestWithTags = digest();

    level = Packing.Level.LEAN;
    store.compactFully();
    restart();

    assertThat(storedEntries())
        .isEqualTo(entries.stream().map(it -> it.row == 0 ? it : it.untagged()).toList());
    assertThat(bytesWithTags - store.bytes()).isGreaterThan(3 * 19 * 199);
    assertThat(digest()).isEqualTo(digestWithTags);
  }

  private long[] digest() {
    try (Snapshot snapshot = store.read(store.version());
        Sums<Digest> sums = Digest.of(snapshot, Pacer.NONE)) {
      return sums.result().buckets();
    }
  }

  /** It takes a few entries singly, as a merge would. Some rows run on, and so are out of order. */
  private static CellSink hashing(RowHash hash, long seed) {
    SplittableRandom choices = new SplittableRandom(seed);
    return (row, column, value, at, length) -> {
      if (column == 0 && Bytes.mix(seed, row) < 0) {
        hash.startRow();
      }
      Chunk chunk = new Chunk().open(new ByteReader(value, at, length));
      for (int single = choices.nextInt(40) - 10; single > 0 && chunk.next(); single--) {
        hash.add(chunk);
      }
      hash.addRest(chunk);
    };
  }

  private static void write(List<Entry> entries, CellSink out) {
    RowWriter writer = new RowWriter();
    long row = -1;
    for (Entry entry : entries) {
      if (entry.row != row) {
        row = entry.row;
        writer.finish();
        writer.start(row, new Markers(), out);
      }
      writer.add(entry.key.time(), entry.key.id(), entry.key.author(), entry.tag, entry.isRemoval);
    }
    writer.finish();
  }

  private List<Entry> storedEntries() {
    List<Entry> found = new ArrayList<>();
    Chunk chunk = new Chunk();
    try (Snapshot snapshot = store.read(store.version())) {
      snapshot.scan(
          FeedTables.HOME,
          (row, _, value, at, length) -> {
            chunk.open(new ByteReader(value, at, length));
            while (chunk.next()) {
              FeedKey key = new FeedKey(chunk.time, chunk.id, chunk.author);
              found.add(new Entry(row, key, chunk.tag, chunk.isRemoval));
            }
          },
          Pacer.NONE);
    }
    return found;
  }

  @Property(tries = 60)
  void anyPostsComeBackWhateverTheirBytes(@ForAll long seed) {
    startAnew(seed);
    NavigableMap<Key, byte[]> cells = newCells();
    for (int left = random.nextInt(1, 2500); left > 0; left--) {
      Key key = new Key(anyNumber(), anyNumber());
      ByteWriter state = anyEvent(key);
      if (random.nextInt(4) == 0) {
        PostState.merge(
            new ByteReader(state.toArray()),
            new ByteReader(anyEvent(key).toArray()),
            state.clear());
      }
      byte[] value = state.toArray();
      switch (random.nextInt(12)) {
        case 0 -> value[random.nextInt(Math.min(60, value.length))] = (byte) random.nextInt();
        case 1 -> value[random.nextInt(Math.min(60, value.length))] ^= (byte) 0x80;
        case 2 -> value = Arrays.copyOf(value, random.nextInt(value.length + 30));
        default -> {}
      }
      cells.put(key, value);
    }

    append(PostBodies.TABLE, cells);

    assertHolds(PostBodies.TABLE, cells);
  }

  private ByteWriter anyEvent(Key key) {
    EventType[] types = {
      EventType.REVIEW,
      EventType.PHOTO,
      EventType.CHECKIN,
      EventType.EDIT,
      EventType.DELETE,
      EventType.COMMENT,
      EventType.HIDE,
      EventType.UNHIDE
    };
    EventType type = types[random.nextInt(types.length)];
    ByteWriter out = new ByteWriter();
    new Event(
            key.row,
            type.isPost() ? key.column : anyNumber(),
            anyTime(YEAR),
            type,
            anyNumber(),
            type.isPost() ? 0 : random.nextInt(9) == 0 ? anyNumber() : key.column,
            random.nextInt(6),
            anyText(""),
            anyText("https://photos.example/".substring(0, random.nextInt(24))))
        .writeSized(out);
    return out;
  }

  private byte[] anyText(String start) {
    byte[] noise = new byte[random.nextInt(1 << random.nextInt(12))];
    random.nextBytes(noise);
    return switch (random.nextInt(10)) {
      case 0, 1 -> null;
      case 2 -> start.getBytes(UTF_8);
      case 3 -> noise;
      case 4 -> "a".repeat(noise.length).getBytes(UTF_8);
      default -> (start + prose(random.nextInt(1 << random.nextInt(10)))).getBytes(UTF_8);
    };
  }

  private String prose(int words) {
    return random
        .ints(words, 0, WORDS.length)
        .mapToObj(i -> WORDS[i])
        .collect(Collectors.joining(" "));
  }

  private NavigableMap<Key, byte[]> reviews(int count, String lastText) {
    NavigableMap<Key, byte[]> cells = newCells();
    for (int author = 1; author <= count; author++) {
      byte[] text = (author == count ? lastText : prose(100)).getBytes(UTF_8);
      ByteWriter out = new ByteWriter();
      new Event(author, 7, START + author, EventType.REVIEW, 9, 0, 5, text, null).writeSized(out);
      cells.put(new Key(author, 7), out.toArray());
    }
    return cells;
  }

  private List<Entry> usualFeeds(LongUnaryOperator ids, int authorBits) {
    List<Entry> entries = new ArrayList<>();
    for (int row = 0; row < 100; row++) {
      TreeSet<FeedKey> keys = new TreeSet<>();
      while (keys.size() < 250) {
        long time = START + random.nextLong(YEAR);
        long author = Bytes.mix(row, random.nextInt(40)) >>> (Long.SIZE - authorBits);
        keys.add(new FeedKey(time, ids.applyAsLong(time), author));
      }
      for (FeedKey key : keys) {
        entries.add(new Entry(row, key, random.nextInt(1 << 24), false));
      }
    }
    return entries;
  }

  private double bytesPerEntry(List<Entry> entries) {
    startAnew(1);
    return (double) append(FeedTables.HOME, false, out -> write(entries, out)) / entries.size();
  }

  @Example
  void idsThatRiseWithTimeTakeLessThanRandomOnes() {
    assertThat(bytesPerEntry(usualFeeds(_ -> random.nextLong() >>> 1, 63))).isLessThan(17.0);
    assertThat(bytesPerEntry(usualFeeds(this::snowflake, 63))).isLessThan(12.1);
    assertThat(bytesPerEntry(usualFeeds(time -> (time - START) / 700 + random.nextInt(99), 26)))
        .isLessThan(9.5);
  }

  @Example
  void aDigestsMeterEndsNearTheStoredSizeHoweverWellTheCellsPack() {
    append(FeedTables.HOME, false, out -> write(usualFeeds(this::snowflake, 26), out));
    append(PostBodies.TABLE, reviews(5000, ""));
    ScanMeter meter = new ScanMeter();

    try (Snapshot snapshot = store.read(store.version())) {
      Digest.of(snapshot, Workspace.IN_MEMORY, meter).close();
    }

    assertThat(meter.bytes()).isBetween(store.bytes() * 9 / 10, store.bytes());
  }

  @Example
  void textsTakeUnderHalfTheirLength() {
    NavigableMap<Key, byte[]> cells = reviews(5000, "");
    long plain = cells.values().stream().mapToLong(value -> value.length).sum();

    assertThat(append(PostBodies.TABLE, cells)).isLessThan(plain / 2);
  }

  @Example
  void aPackedTextIsFoundByUnpackingUntilAMergeDropsIt() {
    String secret = "a secret of its author, " + prose(100);
    append(PostBodies.TABLE, reviews(800, secret));
    String wanted = new String(secret.getBytes(UTF_8), ISO_8859_1);
    assertThat(filesAsText(false)).doesNotContain("a secret");
    assertThat(filesAsText(true)).contains(wanted);

    ByteWriter delete = new ByteWriter();
    new Event(800, 8, START + YEAR, EventType.DELETE, 800, 7, 0, null, null).writeSized(delete);
    append(PostBodies.TABLE, Map.of(new Key(800, 7), delete.toArray()));
    store.compactFully();
    restart();

    assertThat(rowFiles()).hasSize(1);
    assertThat(filesAsText(false) + filesAsText(true)).doesNotContain("a secret");
  }

  private List<String> rowFiles() {
    return world.disk(0).files().stream().filter(name -> name.endsWith(".rows")).toList();
  }

  private String filesAsText(boolean isUnpacked) {
    StringBuilder all = new StringBuilder();
    for (String name : rowFiles()) {
      byte[] content = world.disk(0).content(name);
      if (isUnpacked) {
        RowFileCells.unpack(
            name,
            MemorySegment.ofArray(content),
            PostBodies.TABLE,
            (_, _, value, at, length) -> all.append(new String(value, at, length, ISO_8859_1)));
      } else {
        all.append(new String(content, ISO_8859_1));
      }
    }
    return all.toString();
  }

  /**
   * The stored clusters are too small to have every packed form. This file of release 0.11.0 has
   * ids that are guessed and ids that are not, removals, coded texts, URLs and trimmed posts.
   */
  @Example
  void aFileOfTheFirstReleaseThatPackedStillReadsTheSame() throws IOException {
    openStored("/version-3.rows.gz");

    assertThat(checksumOfAll()).isEqualTo(8064300977435509458L);
  }

  /** This one of release 0.12.0 has lean chunks: long and short, with one tag and with none. */
  @Example
  void aFileOfTheFirstReleaseWithLeanChunksStillReadsTheSame() throws IOException {
    openStored("/version-4.rows.gz");

    assertThat(checksumOfAll()).isEqualTo(-7729838581536673031L);
  }

  private void openStored(String name) throws IOException {
    store.close();
    try (InputStream in = new GZIPInputStream(getClass().getResourceAsStream(name));
        DiskFile file = world.disk(0).open(SavedFiles.nameOf(0))) {
      byte[] content = in.readAllBytes();
      file.write(0, content, 0, content.length);
    }
    SavedFiles.complete(world.disk(0), 1, new byte[] {1});
    store = open();
  }

  private long checksumOfAll() {
    long[] sum = {0};
    for (Entry entry : storedEntries()) {
      long key = FeedKey.hash(entry.key.time(), entry.key.id(), entry.key.author());
      sum[0] = Bytes.mix(sum[0] + entry.row, key + 2L * entry.tag + (entry.isRemoval ? 1 : 0));
    }
    try (Snapshot snapshot = store.read(store.version())) {
      for (Table table : List.of(FeedTables.FOLLOWS, PostBodies.TABLE)) {
        snapshot.scan(
            table,
            (row, column, value, at, length) ->
                sum[0] = Bytes.mix(sum[0] + row, column + Bytes.checksum(value, at, length)),
            Pacer.NONE);
      }
    }
    return sum[0];
  }

  private List<Integer> versions() {
    return rowFiles().stream().map(name -> Bytes.getInt(world.disk(0).content(name), 4)).toList();
  }

  @Example
  void filesStayPlainUntilAllNodesCanReadPackedOnesAndThenMergeWithThem() {
    List<Entry> entries = usualFeeds(this::snowflake, 63);
    List<Entry> older = entries.stream().filter(entry -> entry.tag % 2 == 0).toList();
    List<Entry> newer = entries.stream().filter(entry -> entry.tag % 2 == 1).toList();
    NavigableMap<Key, byte[]> posts = reviews(800, "");
    packs = false;
    append(FeedTables.HOME, false, out -> write(older, out));
    append(PostBodies.TABLE, posts);
    assertThat(versions()).containsExactly(2, 2);

    packs = true;
    append(FeedTables.HOME, false, out -> write(newer, out));
    assertThat(versions()).containsExactlyInAnyOrder(2, 2, 3);
    assertThat(storedEntries()).isEqualTo(entries);

    // A node may get a sibling's packed files before it hears of the cluster's version.
    packs = false;
    store.compactFully();
    restart();
    assertThat(versions()).containsExactly(3);
    assertThat(storedEntries()).isEqualTo(entries);
    assertHolds(PostBodies.TABLE, posts);
  }
}
