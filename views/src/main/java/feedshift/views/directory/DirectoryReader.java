package feedshift.views.directory;

import java.util.function.Function;

/**
 * Lends a directory for one read at a time, so that its keeper can tell which failures are the
 * directory's.
 */
public interface DirectoryReader {
  <T> T read(Function<PostDirectory, T> reading);
}
