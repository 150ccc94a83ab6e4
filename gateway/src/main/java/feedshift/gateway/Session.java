package feedshift.gateway;

import feedshift.core.Cut;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.runtime.DamagedData;
import java.util.Arrays;

/**
 * What a client has seen and written, as stream positions, which mean the same in both data
 * centers. The latest writer's positions are kept apart: a read that has that writer as its viewer
 * gets the local ones from the overlay, and need not wait for a cut.
 */
final class Session {
  static final String HEADER = "Feedshift-Session";
  static final long NOBODY = -1;

  private static final Dc[] HOMES = Dc.values();

  private final Layout layout;
  private final long[] required;
  private final long[] writtenByHome = new long[HOMES.length];
  private long writer = NOBODY;

  Session(Layout layout) {
    this.layout = layout;
    required = new long[layout.streams()];
  }

  static Session decode(Layout layout, String token) {
    return TokenFormat.SESSION.open(
        token,
        in -> {
          Session session = new Session(layout);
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
    return TokenFormat.SESSION.seal(out -> {
      out.putVarLong(required.length);
      for (long position : required) {
        out.putVarLong(position);
      }
      if (writer != NOBODY) {
        out.putVarLong(writer).putVarLong(writtenByHome[0]).putVarLong(writtenByHome[1]);
      }
    });
  }

  void saw(Cut cut) {
    for (int stream = 0; stream < required.length; stream++) {
      require(stream, cut.positions()[stream]);
    }
    if (writer != NOBODY && holdsWritten(cut, Dc.EAST) && holdsWritten(cut, Dc.WEST)) {
      foldWriter();
    }
  }

  /** Records writes that may be by any actors. */
  void require(int stream, long position) {
    required[stream] = Math.max(required[stream], position);
  }

  /** Records writes by one actor. */
  void wrote(long actor, Dc home, long position) {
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
    for (int stream = 0; stream < required.length; stream++) {
      if (cut.positions()[stream] < required[stream]) {
        return false;
      }
    }
    return writer == NOBODY
        || (holdsWritten(cut, here.other()) && (writer == viewer || holdsWritten(cut, here)));
  }

  /** Whether the cut lacks something with that home, which the client has seen or written. */
  boolean lacks(Cut cut, Dc home) {
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int stream = layout.stream(home, partition);
      if (cut.positions()[stream] < required[stream]) {
        return true;
      }
    }
    return writer != NOBODY && !holdsWritten(cut, home);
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
