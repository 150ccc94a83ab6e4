package feedshift.store;

import feedshift.core.Layout;
import feedshift.core.Trial;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the first team of row nodes replay, and the others copy its files. Ordinals are private to a
 * node, so a node copies all its shards and the post directory from one builder, while it is empty.
 */
final class Shipping {
  record Piece(String folder, String name, long bytes) {}

  record Listing(List<Piece> pieces) {}

  record Read(int piece, long position, int length) {}

  record Data(byte[] bytes) {}

  private static final Method<Method.None, Listing> LIST =
      Method.of(64, "ship_list", Method.None.class, Listing.class);
  private static final Method<Read, Data> READ = Method.of(65, "ship_read", Read.class, Data.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int READ_BYTES = 1 << 20;
  private static final int STREAMS = 4;

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Copies copies;

  /** Open files outlive the compactions that delete them. */
  private volatile List<DiskFile> offered = List.of();

  private List<Piece> offer = List.of();
  private boolean isBusy;
  private boolean hasCopied;
  private int nextPiece;
  private int streams;

  Shipping(Host host, Loop loop, Layout layout, Copies copies) {
    this.host = host;
    this.loop = loop;
    this.layout = layout;
    this.copies = copies;
    host.serve(LIST, (_, _) -> CompletableFuture.supplyAsync(this::list, loop));
    host.serve(
        READ,
        (_, read) ->
            CompletableFuture.supplyAsync(
                () -> {
                  byte[] bytes = new byte[read.length()];
                  offered.get(read.piece()).read(read.position(), bytes, 0, bytes.length);
                  return new Data(bytes);
                },
                host.background()));
  }

  /** Whether the wanted copies must stay unopened, since their files are yet to come. */
  boolean isAwaited(BitSet wanted) {
    if (wanted.isEmpty()) {
      offered.forEach(DiskFile::close);
      offered = List.of();
      offer = List.of();
      hasCopied = false;
      return false;
    }
    int builder = layout.rowNodes(layout.node(host.node()).dc(), wanted.nextSetBit(0))[0];
    if (!Trial.has("ship") || builder == host.node() || hasCopied || !copies.all().isEmpty()) {
      return false;
    }
    if (!isBusy) {
      isBusy = true;
      loop.call(
          builder,
          LIST,
          Method.NONE,
          TIMEOUT,
          listing -> {
            isBusy = !listing.pieces().isEmpty();
            nextPiece = 0;
            streams = STREAMS;
            for (int i = 0; isBusy && i < STREAMS; i++) {
              copyNext(builder, listing.pieces());
            }
          },
          _ -> isBusy = false);
    }
    return true;
  }

  private Disk folder(String name) {
    Disk rows = host.disk().folder("rows");
    return name.isEmpty() ? rows : rows.folder(name);
  }

  /** Empty until every copy has its first range in files. */
  private Listing list() {
    if (offer.isEmpty()
        && !copies.all().isEmpty()
        && copies.all().stream()
            .allMatch(copy ->
                (copy.isLive || copy.replayRounds > 0)
                    && folder("shard-" + copy.shard).list().contains("manifest"))) {
      List<Piece> pieces = new ArrayList<>();
      List<DiskFile> files = new ArrayList<>();
      for (Copy copy : copies.all()) {
        String shard = "shard-" + copy.shard;
        add(shard, "manifest", pieces, files);
        folder(shard).list().stream()
            .filter(name -> name.endsWith(".rows"))
            .forEach(name -> add(shard, name, pieces, files));
      }
      add("", "posts.directory", pieces, files);
      offered = files.reversed();
      offer = pieces.reversed();
    }
    return new Listing(List.copyOf(offer));
  }

  private void add(String folder, String name, List<Piece> pieces, List<DiskFile> files) {
    files.add(folder(folder).open(name));
    pieces.add(new Piece(folder, name, files.getLast().size()));
  }

  private void copyNext(int builder, List<Piece> pieces) {
    if (nextPiece < pieces.size()) {
      Piece piece = pieces.get(nextPiece);
      copy(builder, pieces, nextPiece++, folder(piece.folder()).open(piece.name()), 0);
    } else if (--streams == 0) {
      isBusy = false;
      hasCopied = true;
    }
  }

  /** After a failure the copy is incomplete, which opening finds and mends by a replay. */
  private void copy(int builder, List<Piece> pieces, int piece, DiskFile file, long position) {
    int length = (int) Math.min(READ_BYTES, pieces.get(piece).bytes() - position);
    Runnable next =
        () -> {
          file.close();
          copyNext(builder, pieces);
        };
    loop.call(
        builder,
        READ,
        new Read(piece, position, length),
        TIMEOUT,
        data ->
            loop.offload(
                host.background(),
                () -> {
                  file.write(position, data.bytes(), 0, length);
                  if (length < READ_BYTES) {
                    file.sync();
                  }
                  return length < READ_BYTES;
                },
                isLast -> {
                  if (isLast) {
                    next.run();
                  } else {
                    copy(builder, pieces, piece, file, position + length);
                  }
                },
                _ -> next.run()),
        _ -> next.run());
  }
}
