package feedshift.views;

import feedshift.core.FeedKey;
import feedshift.core.PostState;
import feedshift.core.StoreApi;
import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.runtime.DiskFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Every post and delete that a store node has heard of, numbered in order of arrival. Feeds hold
 * these ordinals. Each record knows its place in the log, so the directory answers as of any
 * positions, and copies that stand at different cuts can share it. Safe on any thread.
 */
public final class PostDirectory implements FeedOrder {
  static final int NO_POST = -1;

  private static final int PARTS = 1024;
  private static final int ORDINALS_PER_MILESTONE = 4096;
  private static final int LONGEST_SAMPLE_SEARCH = 256;

  private final HeaderFile headers;
  private final AuthorIndex[] parts = new AuthorIndex[PARTS];

  /** For each stream, the offset after its last header. */
  private final long[] known;

  private final PostFacts facts = new PostFacts();

  /** What {@code known} was after each {@link #ORDINALS_PER_MILESTONE} ordinals. */
  private final List<long[]> milestones = new ArrayList<>();

  private final Header[] arriving = new Header[Touches.BATCH];
  private final IntArrayList siblings = new IntArrayList();
  private final Header sibling = new Header();
  private volatile int size;

  /** A directory that is only in memory. */
  public static PostDirectory inMemory(int streams) {
    return new PostDirectory(streams, new HeaderFile(null, 0));
  }

  /** Opens a directory in a file. The newest posts, which most pages show, also stay in memory. */
  public static PostDirectory open(int streams, DiskFile file, long cacheBytes) {
    return new PostDirectory(streams, new HeaderFile(file, cacheBytes));
  }

  private PostDirectory(int streams, HeaderFile headers) {
    known = new long[streams];
    Arrays.setAll(parts, AuthorIndex::new);
    Arrays.setAll(arriving, _ -> new Header());
    this.headers = headers;
    headers.load(header -> index(header, headers.size()));
    size = headers.size();
  }

  /** The records that have been written. It takes no lock, which a replay may hold for long. */
  public int size() {
    return size;
  }

  /** Keeps no more than this much of the file in memory from now on. */
  public synchronized void limitCache(long bytes) {
    headers.limitCache(bytes);
  }

  /** How much heap the indexes take. */
  public long indexBytes() {
    long bytes = facts.bytes();
    for (AuthorIndex part : parts) {
      synchronized (part) {
        bytes += part.bytes();
      }
    }
    return bytes;
  }

  /**
   * Learns a {@link ChangeSet}'s headers, and adds their ordinals to the list. Their range must not
   * start after the end of those learnt before.
   */
  public synchronized void learn(byte[] bytes, IntArrayList ordinals) {
    Header last = new Header();
    for (ByteReader in = new ByteReader(bytes); in.hasRemaining(); ) {
      int count = 0;
      for (; count < arriving.length && in.hasRemaining(); count++) {
        last = arriving[count].read(last, in);
      }
      long sum = 0;
      for (int i = 0; i < count; i++) {
        Header header = arriving[i];
        AuthorIndex part = partOf(header.author);
        sum += part.touchAuthor(header.author) + part.touchIdentity(header.author, header.id);
      }
      Touches.keep(sum);
      for (int i = 0; i < count; i++) {
        learn(arriving[i], ordinals);
      }
    }
    headers.flush();
    size = headers.size();
  }

  private void learn(Header header, IntArrayList ordinals) {
    if (header.delete && followsDelete(header)) {
      return;
    }
    if (header.isInside(known)) {
      ordinals.add(ordinalOf(header));
    } else {
      int ordinal = headers.append(header);
      index(header, ordinal);
      ordinals.add(ordinal);
    }
  }

  /** Up to {@code most} posts, evenly spread, by the authors that pass the test. */
  public List<StoreApi.SampledPost> sample(int most, LongPredicate authors) {
    List<StoreApi.SampledPost> posts = new ArrayList<>();
    Header header = new Header();
    long count = size;
    for (long part = 0; part < most; part++) {
      long start = count * part / most;
      long end = Math.min(count * (part + 1) / most, start + LONGEST_SAMPLE_SEARCH);
      for (long ordinal = start; ordinal < end; ordinal++) {
        if (!read((int) ordinal, header).delete && authors.test(header.author)) {
          posts.add(new StoreApi.SampledPost(header.author, header.id, header.restaurant));
          break;
        }
      }
    }
    return posts;
  }

  /**
   * Whether the same stream has deleted the post before. Such a delete changes nothing at any cut,
   * and keeping them all would make each slower than the last.
   */
  private boolean followsDelete(Header header) {
    findRecords(header.author, header.id, siblings);
    for (int i = 0; i < siblings.size(); i++) {
      read(siblings.getInt(i), sibling);
      if (sibling.delete && sibling.stream == header.stream && sibling.offset < header.offset) {
        return true;
      }
    }
    return false;
  }

  private int ordinalOf(Header header) {
    findRecords(header.author, header.id, siblings);
    for (int i = 0; i < siblings.size(); i++) {
      read(siblings.getInt(i), sibling);
      if (sibling.stream == header.stream && sibling.offset == header.offset) {
        return siblings.getInt(i);
      }
    }
    throw new DamagedDirectory(NO_POST);
  }

  private void index(Header header, int ordinal) {
    known[header.stream] = header.offset + 1;
    if ((ordinal + 1) % ORDINALS_PER_MILESTONE == 0) {
      milestones.add(known.clone());
    }
    boolean mayBeShared;
    AuthorIndex part = partOf(header.author);
    synchronized (part) {
      mayBeShared = part.addIdentity(header.author, header.id, ordinal);
      // Inside the lock, since a reader may follow the link as soon as it is released.
      facts.add(ordinal, header, part.addRecord(header.author, ordinal));
    }
    if (mayBeShared) {
      findRecords(header.author, header.id, siblings);
      for (int i = 0; siblings.size() > 1 && i < siblings.size(); i++) {
        int shared = siblings.getInt(i);
        facts.markShared(shared);
        if (header.delete && !facts.isDelete(shared)) {
          facts.setDeletedPost(ordinal, shared);
        }
      }
    }
  }

  /** Replaces the list with the ordinals of all records of one post. */
  void findRecords(long author, long id, IntArrayList into) {
    into.clear();
    AuthorIndex part = partOf(author);
    synchronized (part) {
      part.candidates(author, id, into);
    }
    for (int i = into.size() - 1; i >= 0; i--) {
      Header candidate = read(into.getInt(i), new Header());
      if (candidate.author != author || candidate.id != id) {
        into.removeInt(i);
      }
    }
  }

  /** Whether other records have this one's identity: a delete, a twin or a rival post. */
  boolean isShared(int ordinal) {
    return facts.isShared(ordinal);
  }

  /** Replaces the first {@code count} ordinals with their posts' fingerprints. */
  void toFingerprints(int[] ordinals, int count) {
    facts.toFingerprints(ordinals, count);
  }

  /** Of one post's records, the one that feeds hold at these positions, or {@link #NO_POST}. */
  int shown(IntArrayList records, long[] positions) {
    int best = NO_POST;
    Header bestHeader = new Header();
    Header header = new Header();
    for (int i = 0; i < records.size(); i++) {
      int ordinal = records.getInt(i);
      if (!read(ordinal, header).isInside(positions)) {
        continue;
      }
      if (header.delete) {
        return NO_POST;
      }
      int rank =
          PostState.rank(header.time, header.restaurant, bestHeader.time, bestHeader.restaurant);
      if (best == NO_POST || rank > 0 || (rank == 0 && ordinal < best)) {
        best = ordinal;
        read(ordinal, bestHeader);
      }
    }
    return best;
  }

  /** Positions, and an ordinal below which every record is inside them. */
  record Moment(long[] positions, int settled) {}

  synchronized Moment at(long[] positions) {
    int passed =
        Search.around(
            0,
            milestones.size(),
            milestones.size(),
            i ->
                IntStream.range(0, known.length)
                    .allMatch(stream -> milestones.get(i)[stream] <= positions[stream]));
    return new Moment(positions, passed * ORDINALS_PER_MILESTONE);
  }

  /**
   * A hint that {@link #shownPosts} is about to be asked for the first {@code count} authors. It
   * walks their chains side by side, where each alone would wait for one miss after another.
   */
  void expectPostsOf(long[] authors, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += partOf(authors[i]).touchAuthor(authors[i]);
    }
    Touches.keep(sum);
    int[] chains = new int[count];
    Arrays.setAll(chains, i -> lastRecord(authors[i]));
    for (int left = count, depth = 0; left > 1 && depth < Touches.BATCH; depth++) {
      int unended = 0;
      for (int i = 0; i < left; i++) {
        chains[unended] = chains[i];
        unended += chains[i] == NO_POST ? 0 : 1;
      }
      left = unended;
      for (int i = 0; i < left; i++) {
        chains[i] = facts.previous(chains[i]);
      }
    }
  }

  private int lastRecord(long author) {
    AuthorIndex part = partOf(author);
    synchronized (part) {
      return part.lastRecord(author);
    }
  }

  /** Adds the {@link SortKey} of each of an author's posts that feeds hold at that moment. */
  void shownPosts(long author, Moment moment, long flag, LongArrayList into) {
    // A delete comes before its post in the chain. That spares old headers, which may be on disk.
    IntSet deleted = null;
    for (int ordinal = lastRecord(author); ordinal != NO_POST; ordinal = facts.previous(ordinal)) {
      if (!facts.isDelete(ordinal)) {
        if ((deleted == null || !deleted.contains(ordinal)) && isShown(ordinal, moment)) {
          into.add(SortKey.ofStep(facts.step(ordinal), ordinal) | flag);
        }
      } else if (isInside(ordinal, moment)) {
        deleted = deleted == null ? new IntOpenHashSet(2) : deleted;
        deleted.add(facts.deletedPost(ordinal));
      }
    }
  }

  private boolean isShown(int post, Moment moment) {
    if (!facts.isShared(post)) {
      return isInside(post, moment);
    }
    Header header = read(post, new Header());
    IntArrayList records = new IntArrayList();
    findRecords(header.author, header.id, records);
    return shown(records, moment.positions()) == post;
  }

  private boolean isInside(int ordinal, Moment moment) {
    return ordinal < moment.settled() || read(ordinal, new Header()).isInside(moment.positions());
  }

  Header read(int ordinal, Header into) {
    return headers.read(ordinal, into);
  }

  @Override
  public int compare(int ordinal, int otherOrdinal) {
    int byStep = facts.step(otherOrdinal) - facts.step(ordinal);
    return byStep != 0 ? byStep : compareInStep(ordinal, otherOrdinal);
  }

  @Override
  public void expect(int[] entries, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += touchTime(FeedCells.ordinal(entries[i]));
    }
    Touches.keep(sum);
  }

  long touchTime(int ordinal) {
    return facts.step(ordinal);
  }

  /** A hint that the headers of the first {@code count} ordinals are about to be read. */
  void expectHeaders(int[] ordinals, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += headers.touch(ordinals[i]);
    }
    Touches.keep(sum);
  }

  /**
   * Compares a post with a place in a feed. An old post's header may be on disk, so it goes last.
   */
  int compare(int ordinal, FeedKey key) {
    int byStep = SortKey.step(key.time()) - facts.step(ordinal);
    if (byStep != 0) {
      return byStep;
    }
    Header header = read(ordinal, new Header());
    return FeedKey.compare(
        header.time, header.id, header.author, key.time(), key.id(), key.author());
  }

  private int compareInStep(int ordinal, int otherOrdinal) {
    if (ordinal == otherOrdinal) {
      return 0;
    }
    int order = read(ordinal, new Header()).compareInFeed(read(otherOrdinal, new Header()));
    return order != 0 ? order : Integer.compare(ordinal, otherOrdinal);
  }

  private AuthorIndex partOf(long author) {
    return parts[(int) Bytes.mix(author) & (PARTS - 1)];
  }
}
