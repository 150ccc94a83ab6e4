package feedshift.harness;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The load machines of a run. All take the same steps, and meet wherever one calls {@link #decide}
 * or {@link #collect}. Part 0 leads.
 */
final class Team implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A load machine, and the data centers that it loads. */
  record Member(int part, int parts, List<Integer> dcs) {}

  private record Roster(List<Member> members) {}

  private final Member self;
  private final List<Link> links = new ArrayList<>();
  private final List<Link> sideLinks = new ArrayList<>();
  private List<Member> members;

  private Team(Member self) {
    this.self = self;
    members = List.of(self);
  }

  static Team alone() {
    return alone(List.of(0, 1));
  }

  static Team alone(List<Integer> dcs) {
    return new Team(new Member(0, 1, dcs));
  }

  static Team meet(Member self, InetSocketAddress coordinator, String token, Progress progress) {
    Team team = new Team(self);
    if (team.leads()) {
      team.admit(coordinator, token, progress);
    } else {
      team.links.add(reach(coordinator, token, false));
      team.sideLinks.add(reach(coordinator, token, true));
    }
    List<Member> all = team.collect(Member.class, self);
    team.members = team.decide(Roster.class, () -> new Roster(all)).members();
    List<Integer> parts =
        team.members.stream()
            .filter(m -> m.parts() == self.parts())
            .map(Member::part)
            .sorted()
            .toList();
    if (!parts.equals(IntStream.range(0, self.parts()).boxed().toList())
        || team.loading(0).isEmpty()
        || team.loading(1).isEmpty()) {
      team.close();
      throw new RunFailed(
          "each part must come once, and each data center needs one; got " + team.members);
    }
    return team;
  }

  Member self() {
    return self;
  }

  boolean leads() {
    return self.part() == 0;
  }

  int size() {
    return members.size();
  }

  List<Share> shares() {
    return self.dcs().stream()
        .map(dc -> new Share(dc, loading(dc).indexOf(self), loading(dc).size()))
        .toList();
  }

  /** A second link between the leader and each other machine, for messages between meetings. */
  List<Link> sideLinks() {
    return sideLinks;
  }

  /** The leader works out a value while the others wait, and all return it. */
  <T> T decide(Class<T> type, Supplier<T> decision) {
    if (!leads()) {
      return links.getFirst().receive(type);
    }
    T value = decision.get();
    links.forEach(link -> link.send(value));
    return value;
  }

  /** The leader waits for everyone's value, its own first. The others get only their own. */
  <T> List<T> collect(Class<T> type, T mine) {
    List<T> all = new ArrayList<>(List.of(mine));
    if (leads()) {
      links.forEach(link -> all.add(link.receive(type)));
    } else {
      links.getFirst().send(mine);
    }
    return all;
  }

  /** Once all have arrived, the leader does something, and then all go on. */
  void meetAnd(Runnable action) {
    collect(Boolean.class, true);
    decide(
        Boolean.class,
        () -> {
          action.run();
          return true;
        });
  }

  @Override
  public void close() {
    links.forEach(Link::close);
    sideLinks.forEach(Link::close);
  }

  private List<Member> loading(int dc) {
    return members.stream().filter(member -> member.dcs().contains(dc)).toList();
  }

  private void admit(InetSocketAddress address, String token, Progress progress) {
    progress.say("Waiting for " + (self.parts() - 1) + " more load machines at " + address);
    try (ServerSocket server = new ServerSocket()) {
      server.bind(address, 2 * self.parts());
      server.setSoTimeout((int) PATIENCE.toMillis());
      while (Math.min(links.size(), sideLinks.size()) < self.parts() - 1) {
        Socket socket = server.accept();
        try {
          Link link = new Link(socket, token, true);
          (link.receive(Boolean.class) ? sideLinks : links).add(link);
        } catch (IOException | RunFailed e) {
          progress.say("Turned a caller away: " + e.getMessage());
          socket.close();
        }
      }
    } catch (IOException e) {
      throw new RunFailed("only " + links.size() + " other load machines joined at " + address, e);
    }
  }

  private static Link reach(InetSocketAddress address, String token, boolean isSide) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        Link link = new Link(new Socket(address.getHostString(), address.getPort()), token, false);
        link.send(isSide);
        return link;
      } catch (IOException e) {
        if (System.nanoTime() - deadline > 0) {
          throw new RunFailed("cannot reach part 0 at " + address, e);
        }
        Threads.sleep(Duration.ofMillis(200));
      }
    }
  }
}
