package feedshift.cli.sizing;

import feedshift.core.config.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Spreads each role evenly over the lines of a hosts file that names no zones. People list machines
 * zone by zone, or one of each zone in turn, so either order should put no role in one zone.
 */
final class LineSpread {
  /** A guess at the zone of each line, and how much it counts. */
  private record Guess(int weight, IntUnaryOperator zoneOfLine) {}

  private final List<Machine> machines;
  private final List<Guess> guesses;
  private final List<List<Role>> roles = new ArrayList<>();

  /** By guess, role and zone, how many machines there are. */
  private final int[][][] counts;

  private LineSpread(List<Machine> machines) {
    this.machines = machines;
    int lines = machines.size();
    guesses =
        List.of(
            new Guess(16, line -> 3 * line / lines),
            new Guess(4, line -> line % 3),
            new Guess(1, line -> 4 * line / lines),
            new Guess(1, line -> 5 * line / lines));
    counts = new int[guesses.size()][Role.values().length][5];
    machines.forEach(machine -> roles.add(machine.roles()));
    IntStream.range(0, lines).forEach(line -> count(line, 1));
  }

  /** Lets machines of one size trade their roles, if {@code open} has the places of both. */
  static List<Machine> of(List<Machine> machines, List<Integer> open) {
    LineSpread spread = new LineSpread(machines);
    for (boolean improves = true; improves; ) {
      improves = false;
      for (int one : open) {
        for (int other : open) {
          improves |= one < other && spread.tradeIfBetter(one, other);
        }
      }
    }
    return IntStream.range(0, machines.size())
        .mapToObj(line -> machines.get(line).with(spread.roles.get(line)))
        .toList();
  }

  private boolean tradeIfBetter(int one, int other) {
    if (roles.get(one).equals(roles.get(other)) || !machines.get(one).isLike(machines.get(other))) {
      return false;
    }
    boolean isBetter = trade(one, other) < 0;
    if (!isBetter) {
      trade(one, other);
    }
    return isBetter;
  }

  /** Returns by how much that makes the roles more crowded. */
  private int trade(int one, int other) {
    int change = count(one, -1) + count(other, -1);
    Collections.swap(roles, one, other);
    return change + count(one, 1) + count(other, 1);
  }

  /** Counts a line's roles in or out, and returns the change in the weighted squares of counts. */
  private int count(int line, int by) {
    int change = 0;
    for (int guess = 0; guess < guesses.size(); guess++) {
      int zone = guesses.get(guess).zoneOfLine().applyAsInt(line);
      for (Role role : roles.get(line)) {
        int[] ofRole = counts[guess][role.ordinal()];
        change += guesses.get(guess).weight() * (2 * ofRole[zone] * by + 1);
        ofRole[zone] += by;
      }
    }
    return change;
  }
}
