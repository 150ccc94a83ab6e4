package feedshift.core.fence;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Machines;
import feedshift.core.config.Revocations;
import feedshift.core.config.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node remembers of the cluster files that it has followed, and of the peers that it has
 * met. It is how an older file is known. It touches no clock, network or disk.
 *
 * @param cluster the cluster's id
 * @param generation the highest that it has followed
 * @param seats by node, the machine on which it was last met, or else first listed
 * @param tokens those of every file that it has followed
 * @param dropped those of them that a later file lacked without naming them as removed. That file
 *     may be a stray copy, so they are revoked for good only once two control nodes have dropped
 *     them
 * @param onlyListed the nodes whose machine this disk knows only from its first file
 * @param version the number of the {@link ClusterVersion} that the cluster has recorded
 */
public record Roster(
    String cluster,
    long generation,
    List<Seat> seats,
    List<Token> tokens,
    List<Token> dropped,
    Revocations revocations,
    List<Integer> onlyListed,
    int version) {
  /** The {@link Machines#idOf} a node's machine. */
  public record Seat(long machine) {}

  static Roster empty(String cluster) {
    return new Roster(cluster, 0, List.of(), List.of(), List.of(), Revocations.NONE, List.of(), 0);
  }

  /** Before it follows its first file, which has so many nodes. */
  Roster onlyListing(int nodes) {
    List<Integer> all = IntStream.range(0, nodes).boxed().toList();
    return new Roster(cluster, generation, seats, tokens, dropped, revocations, all, version);
  }

  /** All that this node must refuse. */
  Revocations inForce() {
    return revocations.withTokens(Token.fingerprints(dropped));
  }

  /** With tokens that were dropped before this disk's time. */
  Roster dropping(List<Token> more) {
    List<Token> news = more.stream().filter(token -> !revocations.hasToken(token)).toList();
    return new Roster(
        cluster,
        generation,
        seats,
        union(tokens, news),
        union(dropped, news),
        revocations,
        onlyListed,
        version);
  }

  /** How a file shows that it is older than one that the cluster has had, or null. */
  @Nullable String whyOlder(ClusterConfig file) {
    if (file.generation() < generation) {
      return "its generation is %d, and this node has had %d. Copy the newest file here, or to go back on purpose, raise generation above that"
          .formatted(file.generation(), generation);
    }
    for (int number = 0; number < file.nodes().size(); number++) {
      ClusterConfig.Node node = file.nodes().get(number);
      if (revocations.hasMachine(number, Machines.idOf(node))) {
        return "it has %s on a machine that was replaced. Copy the newest file here. To use that machine again, start the node there on its newest data folder, or run feedshift nodes replace"
            .formatted(node.name());
      }
    }
    Revocations refused =
        (file.generation() == generation ? inForce() : revocations)
            .withTokens(file.removedTokens());
    return Token.acceptedBy(file).stream()
        .filter(refused::hasToken)
        .map(token ->
            "it has the token %s, which was removed. Copy the newest file here, or to bring the token back on purpose, give it a new name"
                .formatted(token.name()))
        .findFirst()
        .orElse(null);
  }

  /** After the node has started with a file, or has taken it over. An older one ends no token. */
  Roster following(ClusterConfig file) {
    Roster next = with(revocations.withTokens(file.removedTokens()));
    for (int node = 0; node < file.nodes().size(); node++) {
      long listed = Machines.idOf(file.nodes().get(node));
      if (node >= seats.size()) {
        next = next.seating(node, listed);
      } else if (Machines.incarnationOf(listed) > Machines.incarnationOf(machineOf(node))) {
        next = next.meeting(node, listed);
      }
    }
    return whyOlder(file) == null ? next.withTokensOf(file) : next;
  }

  /** Whether a node was last met on this machine. */
  boolean seats(int node, long machine) {
    return node < seats.size() && machineOf(node) == machine;
  }

  /**
   * After a node has shown itself on the machine that the file gives it. Only that ends its former
   * machine after a hand edit, so a mistyped address can simply be put right.
   */
  Roster meeting(int node, long machine) {
    if (node >= seats.size()) {
      return this;
    }
    long former = machineOf(node);
    if (former == machine) {
      return this;
    }
    // A machine that was only listed may be the newer one.
    if (onlyListed.contains(node)
        && Machines.incarnationOf(machine) == Machines.incarnationOf(former)) {
      return seating(node, machine);
    }
    return Machines.incarnationOf(machine) < Machines.incarnationOf(former)
        ? with(revocations.withMachine(node, machine, true))
        : seating(node, machine).with(revocations.withMachine(node, former, true));
  }

  /** After any greeting, whether or not the file admits its machine. */
  Roster hearing(int node, long machine) {
    return seats(node, machine) && onlyListed.contains(node) ? seating(node, machine) : this;
  }

  /** Whether a node's folder comes from a later address of the same incarnation. */
  boolean isMovingBack(int node, long machine) {
    return node < seats.size()
        && revocations.hasMachine(node, machine)
        && machineOf(node) != machine
        && !revocations.hasMachine(node, machineOf(node))
        && Machines.incarnationOf(machineOf(node)) == Machines.incarnationOf(machine);
  }

  Roster with(Revocations next) {
    return new Roster(cluster, generation, seats, tokens, dropped, next, onlyListed, version);
  }

  Roster with(ClusterVersion recorded) {
    int highest = Math.max(version, recorded.number());
    return new Roster(
        cluster, generation, seats, tokens, dropped, revocations, onlyListed, highest);
  }

  private long machineOf(int node) {
    return seats.get(node).machine();
  }

  Roster seating(int node, long machine) {
    List<Seat> next = new ArrayList<>(seats);
    List<Integer> unmet = onlyListed;
    if (node == next.size()) {
      next.add(new Seat(machine));
    } else {
      next.set(node, new Seat(machine));
      unmet = onlyListed.stream().filter(other -> other != node).toList();
    }
    return new Roster(
        cluster, generation, List.copyOf(next), tokens, dropped, revocations, unmet, version);
  }

  private Roster withTokensOf(ClusterConfig file) {
    List<Token> known =
        union(tokens, Token.acceptedBy(file)).stream()
            .filter(token -> !revocations.hasToken(token))
            .toList();
    return new Roster(
        cluster,
        file.generation(),
        seats,
        known,
        known.stream().filter(token -> !token.isIn(file)).toList(),
        revocations,
        onlyListed,
        version);
  }

  private static List<Token> union(List<Token> some, List<Token> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }
}
