package feedshift.core;

import java.util.List;

/** Switches between two designs while a cluster runs, so that they can be measured in turn. */
public final class Trial {
  private static volatile List<String> words = List.of();

  static {
    String file = System.getProperty("feedshift.trial");
    if (file != null) {
      Thread.ofPlatform().daemon().start(() -> follow(java.nio.file.Path.of(file)));
    }
  }

  private Trial() {}

  /** Whether the file that the property {@code feedshift.trial} names has the word. */
  public static boolean has(String word) {
    return words.contains(word);
  }

  private static void follow(java.nio.file.Path file) {
    try {
      while (true) {
        words = List.of(java.nio.file.Files.readString(file).strip().split(" "));
        Thread.sleep(200);
      }
    } catch (java.io.IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
