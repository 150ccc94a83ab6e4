package feedshift.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import feedshift.runtime.DamagedData;
import feedshift.store.erase.PackedPosts;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.foreign.MemorySegment;

/** Makes files searchable for texts, which a row file may hold packed. */
final class FileTexts {
  private FileTexts() {}

  /** All of a file's bytes, and then any posts that it has packed. */
  static String of(String name, byte[] content) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    all.writeBytes(content);
    if (name.endsWith(".rows")) {
      try {
        PackedPosts.print(name, MemorySegment.ofArray(content), new PrintStream(all));
      } catch (DamagedData unfinished) {
        // Nothing can unpack the rest, but a file's first 256 KiB of texts are plain.
      }
    }
    return all.toString(ISO_8859_1);
  }
}
