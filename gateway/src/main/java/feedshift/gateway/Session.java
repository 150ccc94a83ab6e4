package feedshift.gateway;

import feedshift.core.Cut;
import feedshift.core.Dc;
import feedshift.core.DcState;
import feedshift.core.DcState.Refill;
import feedshift.core.Layout;
import feedshift.runtime.DamagedData;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a client has seen and written, as stream positions, which mean the same in both data
 * centers. The latest writer's positions are kept apart: a read that has that writer as its viewer
 * gets the local ones from the overlay, and need not wait for a cut.
 *
 * <p>A refill uses a lost data center's last positions again, so a session also says how many
 * refills it has been checked against.
 */
final class Session {
  static final String HEADER = "Feedshift-Session";
  static final long NOBODY = -1;

  private static final Dc[] HOMES = Dc.values();

  /** The refills of a session that a gateway began before it had heard from control. */
  private static final int UNKNOWN = -1;

  private final Layout layout;
  private final long[] required;
  private final long[] writtenByHome = new long[HOMES.length];
  private long writer = NOBODY;
  private int refills = UNKNOWN;
  private Supplier<@Nullable DcState> dcState = () -> null;

  /**
   * Some of what it had written or seen has lost its position, and no read has said so yet. The
   * refill may still save those events again, so no cut is known to be recent enough.
   */
  private boolean hasLoss;

  Session(Layout layout) {
    this.layout = layout;
    required = new long[layout.streams()];
  }

  static Session decode(Layout layout, String token) {
    return TokenFormat.SESSION.open(
        token,
        (version, in) -> {
          Session session = new Session(layout);
          session.refills = version == 1 ? 0 : (int) in.getSignedVarLong();
          session.hasLoss = version > 1 && in.getByte() != 0;
          if (in.getVarLong() != layout.streams()) {
            throw new DamagedData("another cluster's streams");
          }
          Arrays.setAll(session.required, _ -> in.getVarLong());
          if (in.hasRemaining()) {
            session.writer = in.getVarLong();
            Arrays.setAll(session.writtenByHome, _ -> in.getVarLong());
          }
          return session;
        });
  }

  String encode() {
    dropWhatWasLost();
    return TokenFormat.SESSION.seal(out -> {
      out.putSignedVarLong(refills).putByte(hasLoss ? 1 : 0).putVarLong(required.length);
      for (long position : required) {
        out.putVarLong(position);
      }
      if (writer != NOBODY) {
        out.putVarLong(writer).putVarLong(writtenByHome[0]).putVarLong(writtenByHome[1]);
      }
    });
  }

  /** Has the session checked against each refill that the gateway hears of, from now on. */
  void follow(Supplier<@Nullable DcState> states) {
    dcState = states;
    dropWhatWasLost();
  }

  /**
   * It comes before any position is added or judged, since a request may outlast a whole refill.
   */
  private void dropWhatWasLost() {
    DcState state = dcState.get();
    if (state == null) {
      return;
    }
    List<Refill> all = state.refills();
    for (int next = refills == UNKNOWN ? all.size() : refills; next < all.size(); next++) {
      Refill refill = all.get(next);
      for (int partition = 0; partition < layout.partitions(); partition++) {
        long kept = refill.kept()[partition];
        lower(required, layout.stream(refill.dc(), partition), kept);
        if (writer != NOBODY && layout.partitionOf(writer) == partition) {
          lower(writtenByHome, refill.dc().ordinal(), kept);
        }
      }
    }
    refills = Math.max(refills, all.size());
  }

  private void lower(long[] positions, int index, long kept) {
    hasLoss |= positions[index] > kept;
    positions[index] = Math.min(positions[index], kept);
  }

  boolean hasLoss() {
    return hasLoss;
  }

  /** Goes on from a cut that is proven to hold all that remains, and gives the answer to that. */
  Problem startOverAt(Cut cut) {
    String fate =
        hasLoss
            ? "were lost with a data center"
            : "are not in this cluster, as after a restore from a backup";
    Arrays.fill(required, 0);
    Arrays.fill(writtenByHome, 0);
    writer = NOBODY;
    refills = UNKNOWN;
    hasLoss = false;
    saw(cut);
    return new Problem(
        409,
        "events that this session has written or seen %s: send its recent writes again, and go on with this answer's %s"
            .formatted(fate, HEADER),
        -1,
        HEADER);
  }

  void saw(Cut cut) {
    dropWhatWasLost();
    for (int stream = 0; stream < required.length; stream++) {
      required[stream] = Math.max(required[stream], cut.positions()[stream]);
    }
    if (writer != NOBODY && holdsWritten(cut, Dc.EAST) && holdsWritten(cut, Dc.WEST)) {
      foldWriter();
    }
  }

  /** Adds what another session has written or seen, and its loss if a refill has caused one. */
  void include(String token) {
    Session other = decode(layout, token);
    other.follow(dcState);
    hasLoss |= other.hasLoss;
    for (int stream = 0; stream < required.length; stream++) {
      require(stream, other.required[stream]);
    }
    if (other.writer != NOBODY) {
      for (Dc home : HOMES) {
        wrote(other.writer, home, other.writtenByHome[home.ordinal()]);
      }
    }
  }

  /** Records writes that may be by any actors. */
  void require(int stream, long position) {
    dropWhatWasLost();
    required[stream] = Math.max(required[stream], position);
  }

  /** Records writes by one actor. */
  void wrote(long actor, Dc home, long position) {
    dropWhatWasLost();
    if (writer != actor) {
      foldWriter();
    }
    writer = actor;
    writtenByHome[home.ordinal()] = Math.max(writtenByHome[home.ordinal()], position);
  }

  /**
   * Whether a read here, at the cut and with the viewer's own writes laid over it, is recent
   * enough.
   */
  boolean isMetBy(Cut cut, Dc here, long viewer) {
    dropWhatWasLost();
    if (hasLoss) {
      return false;
    }
    for (int stream = 0; stream < required.length; stream++) {
      if (cut.positions()[stream] < required[stream]) {
        return false;
      }
    }
    return writer == NOBODY
        || (holdsWritten(cut, here.other()) && (writer == viewer || holdsWritten(cut, here)));
  }

  /** Whether the cut may lack something with that home, which the client has seen or written. */
  boolean lacks(Cut cut, Dc home) {
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int stream = layout.stream(home, partition);
      if (cut.positions()[stream] < required[stream]) {
        return true;
      }
    }
    return hasLoss || (writer != NOBODY && !holdsWritten(cut, home));
  }

  private boolean holdsWritten(Cut cut, Dc home) {
    return cut.positions()[writerStream(home)] >= writtenByHome[home.ordinal()];
  }

  private int writerStream(Dc home) {
    return layout.stream(home, layout.partitionOf(writer));
  }

  private void foldWriter() {
    for (Dc home : HOMES) {
      require(writerStream(home), writtenByHome[home.ordinal()]);
    }
    Arrays.fill(writtenByHome, 0);
    writer = NOBODY;
  }
}
