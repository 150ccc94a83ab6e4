package feedshift.store.erase;

import feedshift.engine.RowFileCells;
import feedshift.views.posts.PostBodies;
import java.io.PrintStream;
import java.lang.foreign.MemorySegment;

/** Lets anyone check an erasure by searching the files, although row files pack their texts. */
public final class PackedPosts {
  private PackedPosts() {}

  /**
   * Prints the bytes of each post that a row file has packed, and a line end after each.
   *
   * @throws feedshift.runtime.DamagedData if the file is damaged, or was not finished
   */
  public static void print(String name, MemorySegment content, PrintStream out) {
    RowFileCells.unpack(
        name,
        content,
        PostBodies.TABLE,
        (_, _, value, offset, length) -> {
          out.write(value, offset, length);
          out.write('\n');
        });
  }
}
