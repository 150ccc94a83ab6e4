package feedshift.runtime;

import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SecretHashTest {
  private static final int SLOTS = 1024;

  @Test
  void idsThatShareASlotInOneProcessAreSpreadInAnother() throws Exception {
    Class<?> known = startedWith(1);
    Class<?> other = startedWith(2);
    Set<Long> ofIds = new HashSet<>();
    Set<Long> ofPairs = new HashSet<>();
    for (long id = 0; id < 300 * SLOTS; id++) {
      if (slot(known, id) == 0) {
        ofIds.add(slot(other, id));
      }
      if (slot(known, 7, id) == 0) {
        ofPairs.add(slot(other, 7, id));
      }
    }
    assertTrue(ofIds.size() > 200 && ofPairs.size() > 200, ofIds.size() + ", " + ofPairs.size());
    assertNotEquals(
        known.getMethod("forStoredKeys").invoke(null),
        other.getMethod("forStoredKeys").invoke(null));
  }

  private static long slot(Class<?> hash, long id) throws ReflectiveOperationException {
    return (long) hash.getMethod("of", long.class).invoke(null, id) & (SLOTS - 1);
  }

  private static long slot(Class<?> hash, long first, long second)
      throws ReflectiveOperationException {
    return (long) hash.getMethod("of", long.class, long.class).invoke(null, first, second)
        & (SLOTS - 1);
  }

  /** The class as a process would have it that has drawn this secret. */
  private static Class<?> startedWith(long secret) throws IOException, IllegalAccessException {
    MethodHandles.lookup().ensureInitialized(SecretHash.class);
    System.setProperty(SecretHash.PROPERTY, Long.toString(secret));
    try (InputStream in = SecretHash.class.getResourceAsStream("SecretHash.class")) {
      return MethodHandles.lookup().defineHiddenClass(in.readAllBytes(), true).lookupClass();
    } finally {
      System.clearProperty(SecretHash.PROPERTY);
    }
  }
}
