package feedshift.host;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;

/** Reads the kernel's account of the cores that this process may use, in clock ticks. */
final class ProcessorTimes {
  private static final int IDLE = 4;
  private static final int IO_WAIT = 5;

  /** Time that the machine's host withheld, in which a core had work. */
  private static final int STOLEN = 8;

  /** The place of the user time among the fields after the command's name. */
  private static final int OWN_USER = 11;

  private final BitSet cores = Linux.allowedCores();

  /** All zeros if the system does not tell. */
  Headroom.Times read() {
    try (BufferedReader lines = Files.newBufferedReader(Path.of("/proc/stat"))) {
      long total = 0;
      long idle = 0;
      long inProcesses = 0;
      lines.readLine(); // the sum over all cores
      for (String line; (line = lines.readLine()) != null && line.startsWith("cpu"); ) {
        String[] fields = line.split(" ", -1);
        if (cores.get(Integer.parseInt(fields[0].substring("cpu".length())))) {
          for (int i = 1; i <= STOLEN; i++) {
            long ticks = Long.parseLong(fields[i]);
            total += ticks;
            inProcesses += i < IDLE ? ticks : 0;
            idle += i == IDLE || i == IO_WAIT ? ticks : 0;
          }
        }
      }
      String stat = Files.readString(Path.of("/proc/self/stat"));
      String[] own = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      long inThisProcess = Long.parseLong(own[OWN_USER]) + Long.parseLong(own[OWN_USER + 1]);
      return new Headroom.Times(total, idle, inProcesses - inThisProcess);
    } catch (IOException e) {
      return new Headroom.Times(0, 0, 0);
    }
  }
}
