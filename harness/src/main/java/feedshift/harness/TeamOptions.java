package feedshift.harness;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that spread a run over several load machines. */
final class TeamOptions {
  private static final Pattern PART = Pattern.compile("(\\d{1,4})/(\\d{1,4})");
  private static final Pattern ADDRESS = Pattern.compile("(.+):(\\d{1,5})");

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "This is load machine I of N, counted from 0.")
  private String part = "0/1";

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      description = "Where part 0 listens for the other parts.")
  private String coordinator = "";

  @Option(
      names = "--dc",
      paramLabel = "east|west",
      description = "The data center that this part loads. Default: both.")
  private @Nullable String dc;

  Team.Member member() {
    Matcher numbers = PART.matcher(part);
    if (!numbers.matches()
        || Integer.parseInt(numbers.group(1)) >= Integer.parseInt(numbers.group(2))) {
      throw new RunFailed("--part takes I/N with I below N, such as 0/4");
    }
    int parts = Integer.parseInt(numbers.group(2));
    if (dc != null && (parts == 1 || !Share.DC_NAMES.contains(dc))) {
      throw new RunFailed(
          "--dc takes east or west, and needs --part with another part for the other data center");
    }
    List<Integer> dcs = dc == null ? List.of(0, 1) : List.of(Share.DC_NAMES.indexOf(dc));
    return new Team.Member(Integer.parseInt(numbers.group(1)), parts, dcs);
  }

  Team meet(ClusterFile cluster, Progress progress) {
    Team.Member self = member();
    if (self.parts() == 1) {
      return Team.alone();
    }
    Matcher address = ADDRESS.matcher(coordinator);
    if (!address.matches() || Integer.parseInt(address.group(2)) > 0xFFFF) {
      throw new RunFailed("--part needs --coordinator HOST:PORT");
    }
    return Team.meet(
        self,
        new InetSocketAddress(address.group(1), Integer.parseInt(address.group(2))),
        cluster.adminToken(),
        progress);
  }
}
