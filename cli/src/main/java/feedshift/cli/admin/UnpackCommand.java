package feedshift.cli.admin;

import feedshift.cli.console.Failure;
import feedshift.runtime.DamagedData;
import feedshift.runtime.NewerFormat;
import feedshift.store.erase.PackedPosts;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "unpack",
    description = {
      "Prints the packed posts of row files as plain bytes, so that their texts can be searched.",
      "It needs no running cluster, and changes nothing."
    })
public final class UnpackCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "A file that ends in .rows.")
  List<Path> files = List.of();

  @Override
  public Integer call() {
    PrintStream out = new PrintStream(new BufferedOutputStream(System.out, 1 << 16));
    int exitCode = 0;
    for (Path file : files) {
      try {
        print(file, out);
      } catch (DamagedData | NewerFormat | IOException e) {
        // A running node always has a file that is unfinished, or has just been merged away.
        System.err.printf("feedshift: %s was not unpacked whole: %s%n", file, why(e));
        exitCode = Failure.FAILED;
      }
    }
    out.flush();
    return exitCode;
  }

  private static String why(Exception e) {
    return switch (e) {
      case NoSuchFileException _ -> "it does not exist";
      case AccessDeniedException _ -> "no permission to read it";
      default -> String.valueOf(e.getMessage());
    };
  }

  private static void print(Path file, PrintStream out) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file)) {
      PackedPosts.print(
          "it", channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), out);
    }
  }
}
