package feedshift.cli;

import feedshift.core.Layout;
import feedshift.core.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Gives roles to the machines of one data center that have none. */
final class RolePlanner {
  /** Each role's part of the cores, from the load that it carries at full scale. */
  private static final Map<Role, Double> SHARES =
      new EnumMap<>(Map.of(Role.GATEWAY, 0.19, Role.LOG, 0.26, Role.LIST, 0.26, Role.ROW, 0.29));

  private static final int MACHINES_FOR_SEPARATE_LOG = 8;
  private static final int MACHINES_FOR_SEPARATE_CONTROL = 16;

  private final List<Machine> machines;
  private final List<Set<Role>> roles = new ArrayList<>();

  /** Places in {@code machines}, largest first. */
  private final List<Integer> open;

  private final ArrayDeque<Integer> unused;

  private RolePlanner(List<Machine> machines) {
    this.machines = machines;
    machines.forEach(machine -> roles.add(new TreeSet<>(machine.roles())));
    open =
        IntStream.range(0, machines.size())
            .boxed()
            .filter(i -> roles.get(i).isEmpty())
            .sorted(Comparator.comparingInt(i -> -machines.get(i).cores()))
            .toList();
    unused = new ArrayDeque<>(open);
  }

  /** The same machines in the same order. With too few of them, some role stays short. */
  static List<Machine> assign(List<Machine> machines, int rowCopies) {
    RolePlanner planner = new RolePlanner(machines);
    planner.meetMinimums(rowCopies);
    planner.shareOutTheRest(rowCopies);
    return IntStream.range(0, machines.size())
        .mapToObj(i -> machines.get(i).with(List.copyOf(planner.roles.get(i))))
        .toList();
  }

  private void meetMinimums(int rowCopies) {
    fill(Role.LIST, 1, true);
    fill(Role.ROW, rowCopies, true);
    fill(Role.GATEWAY, machines.size() == MACHINES_FOR_SEPARATE_LOG ? 1 : 2, true);
    fill(Role.LOG, Layout.RAFT_REPLICAS, true);
    fill(Role.GATEWAY, 2, true);
    fill(Role.CONTROL, Layout.RAFT_REPLICAS, machines.size() >= MACHINES_FOR_SEPARATE_CONTROL);
  }

  private void fill(Role role, int least, boolean alone) {
    while (count(role) < least) {
      Optional<Integer> machine =
          alone && !unused.isEmpty() ? Optional.of(take(role)) : companion(role);
      if (machine.isEmpty()) {
        return;
      }
      roles.get(machine.get()).add(role);
    }
  }

  /** The log takes the smallest machines, since disk comes by the machine. */
  private int take(Role role) {
    return role == Role.LOG ? unused.removeLast() : unused.removeFirst();
  }

  /** The machine best placed to take a further role. Control goes with the log. */
  private Optional<Integer> companion(Role role) {
    if (role == Role.LIST || role == Role.ROW) {
      return Optional.empty();
    }
    return open.stream()
        .filter(i -> !roles.get(i).contains(role))
        .min(
            Comparator.<Integer, Boolean>comparing(
                    i -> role == Role.CONTROL && !roles.get(i).contains(Role.LOG))
                .thenComparing(
                    i -> roles.get(i).contains(Role.LIST)) // a list node is stopped after the move
                .thenComparingInt(i -> roles.get(i).size()));
  }

  private void shareOutTheRest(int rowCopies) {
    while (!unused.isEmpty()) {
      // Row nodes come one for each copy, so that the copies are equally strong.
      int rowNodes = rowCopies - count(Role.ROW) % rowCopies;
      Role neediest =
          SHARES.entrySet().stream()
              .filter(share -> share.getKey() != Role.ROW || rowNodes <= unused.size())
              .min(Comparator.comparingDouble(share -> cores(share.getKey()) / share.getValue()))
              .orElseThrow()
              .getKey();
      fill(neediest, count(neediest) + (neediest == Role.ROW ? rowNodes : 1), true);
    }
  }

  private int count(Role role) {
    return (int) roles.stream().filter(held -> held.contains(role)).count();
  }

  private int cores(Role role) {
    return IntStream.range(0, machines.size())
        .filter(i -> roles.get(i).contains(role))
        .map(i -> machines.get(i).cores())
        .sum();
  }
}
