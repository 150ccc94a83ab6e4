package feedshift.runtime;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Only for trials: switches that all processes read from one file. */
public final class Lab {
  private static volatile Set<String> on = Set.of();

  static {
    String file = System.getProperty("lab.file");
    if (file != null) {
      Thread.ofPlatform().daemon().name("lab").start(() -> {
        try {
          while (true) {
            on = Set.of(Files.readString(Path.of(file)).strip().split("\\+"));
            Thread.sleep(200);
          }
        } catch (Exception e) {
          throw new IllegalStateException(e);
        }
      });
    }
  }

  private Lab() {}

  public static boolean on(String name) {
    return on.contains(name);
  }
}
