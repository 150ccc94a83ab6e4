package feedshift.store.ship;

import feedshift.core.api.ShipApi;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.store.copies.StoreNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches one loan's files piece by piece, and keeps the loan alive. The node's loop owns it. */
final class Download {
  private static final int PIECES_AHEAD = 8;
  private static final int LEAST_PIECE_BYTES = 8 << 10;
  private static final int MOST_PIECE_BYTES = 256 << 10;
  private static final int HEAP_BYTES_PER_PIECE_BYTE = 256;
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private final Host host;
  private final Loop loop;
  private final int lender;
  private final ShipApi.Loan loan;
  private final ByteRate rate;
  private final IncomingFiles files;
  private final Consumer<@Nullable RuntimeException> onEnd;
  private final int pieceBytes;
  private final long totalBytes;

  /** The pieces that have been asked for and are not written yet, in their order. */
  private final ArrayDeque<CompletableFuture<byte[]>> window = new ArrayDeque<>();

  private int nextFile;
  private long nextPosition;
  private long writtenBytes;
  private boolean isWriting;
  private boolean hasEnded;
  private @Nullable RuntimeException failure;

  /** {@code onEnd} is called once, after the last write, with the failure or null. */
  Download(
      StoreNode node,
      int lender,
      ShipApi.Loan loan,
      ByteRate rate,
      IncomingFiles files,
      Consumer<@Nullable RuntimeException> onEnd) {
    host = node.host();
    loop = node.loop();
    this.lender = lender;
    this.loan = loan;
    this.rate = rate;
    this.files = files;
    this.onEnd = onEnd;
    pieceBytes =
        Math.clamp(
            Long.highestOneBit(host.heapBytes() / HEAP_BYTES_PER_PIECE_BYTE),
            LEAST_PIECE_BYTES,
            MOST_PIECE_BYTES);
    totalBytes = Arrays.stream(loan.sizes()).sum();
  }

  void start() {
    keepRenewing();
    advance();
  }

  void cancel() {
    fail(new CancellationException());
  }

  /** From 0 to 1. */
  double progress() {
    return (double) writtenBytes / Math.max(1, totalBytes);
  }

  private void keepRenewing() {
    if (!hasEnded && failure == null) {
      loop.send(lender, ShipApi.RENEW, new ShipApi.Renewal(loan.id(), true));
      loop.schedule(Lender.LEASE.dividedBy(5), this::keepRenewing);
    }
  }

  private void advance() {
    if (isWriting || hasEnded) {
      return;
    }
    if (failure != null) {
      end();
    } else if (writtenBytes == totalBytes) {
      write(files::complete, this::end);
    } else {
      while (window.size() < PIECES_AHEAD && nextFile < loan.sizes().length) {
        askForNextPiece();
      }
      writeArrivedPieces();
    }
  }

  private void askForNextPiece() {
    long left = loan.sizes()[nextFile] - nextPosition;
    var query =
        new ShipApi.PieceQuery(loan.id(), nextFile, nextPosition, (int) Math.min(left, pieceBytes));
    nextFile += left > pieceBytes ? 0 : 1;
    nextPosition = left > pieceBytes ? nextPosition + pieceBytes : 0;
    CompletableFuture<byte[]> slot = new CompletableFuture<>();
    window.add(slot);
    loop.schedule(
        rate.book(query.length()),
        () ->
            loop.transfer(
                lender,
                ShipApi.PIECE,
                query,
                PATIENCE,
                piece -> {
                  slot.complete(piece.bytes());
                  advance();
                },
                this::fail));
  }

  private void writeArrivedPieces() {
    List<byte[]> pieces =
        window.stream()
            .takeWhile(CompletableFuture::isDone)
            .map(CompletableFuture::resultNow)
            .toList();
    if (!pieces.isEmpty()) {
      write(
          () -> pieces.forEach(files::append),
          () -> {
            for (byte[] piece : pieces) {
              window.remove();
              writtenBytes += piece.length;
            }
            advance();
          });
    }
  }

  private void write(Runnable work, Runnable then) {
    isWriting = true;
    loop.offload(
        host.background(),
        () -> {
          work.run();
          return true;
        },
        _ -> {
          isWriting = false;
          then.run();
        },
        fault -> {
          isWriting = false;
          fail(fault);
        });
  }

  private void fail(RuntimeException cause) {
    failure = failure == null ? cause : failure;
    advance();
  }

  private void end() {
    hasEnded = true;
    loop.send(lender, ShipApi.RENEW, new ShipApi.Renewal(loan.id(), false));
    onEnd.accept(failure);
  }
}
