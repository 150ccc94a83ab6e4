package feedshift.gateway.query;

import it.unimi.dsi.fastutil.longs.LongSet;

/** An answer that names some users before its gather, and leaves out those who are blocked. */
public interface Screened extends Answer {
  long[] usersToScreen();

  /** Takes those of them who are on either side of a block with the viewer. */
  void omit(LongSet blocked);
}
