package feedshift.log.erase;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The authors of deleted texts that cannot be erased, since their events were saved without room
 * for the hash. A pass keeps them among the names in its notes. Safe on any thread.
 */
final class KeptTexts {
  private static final String PREFIX = "kept/";

  /** With so many in the notes, any author may be one. */
  private static final int MOST = 1000;

  private final Set<String> found = new TreeSet<>();

  synchronized void note(long author) {
    if (found.size() < MOST) {
      found.add(PREFIX + author);
    }
  }

  /** A pass's names, with the authors that were noted since the last call. */
  synchronized List<String> addTo(List<String> names) {
    names.forEach(found::remove);
    List<String> all = new ArrayList<>(names);
    found.stream().limit(MOST - authorsIn(names).count()).forEach(all::add);
    found.clear();
    return all;
  }

  static boolean mayInclude(List<String> names, long author) {
    return names.contains(PREFIX + author) || authorsIn(names).count() >= MOST;
  }

  /** What an operator is told of a pass with these names, or empty if it has left no text. */
  static String explain(List<String> names) {
    return authorsIn(names)
        .findFirst()
        .map(author ->
            "all is erased but some texts of up to 7 bytes from before the upgrade, such as one of user "
                + author
                + ". To be rid of them, export, and import into a new cluster")
        .orElse("");
  }

  private static Stream<String> authorsIn(List<String> names) {
    return names.stream()
        .filter(name -> name.startsWith(PREFIX))
        .map(name -> name.substring(PREFIX.length()));
  }
}
