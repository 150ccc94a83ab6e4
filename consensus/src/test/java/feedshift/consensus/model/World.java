package feedshift.consensus.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One state of the {@link RestartModel}. A step changes a copy, and nothing changes it later. */
final class World {
  final List<Machine> machines = new ArrayList<>();
  Disk backup;

  /** The memory that was copied with the backup, less the receipts that a later stamp has ended. */
  Memory memoryBackup = Memory.EMPTY;

  /** Machine 0 as it once ran, with its memory and its process. */
  Machine snapshot;

  /** The memory of the computer that machine 0 does not run on now. */
  Memory otherComputer = Memory.EMPTY;

  Log committed = Log.EMPTY;
  boolean hasLostACommit;
  int written;
  int crashes;

  /** Machine 0 leads an empty log, and has a receipt from both of the others. */
  static World first() {
    World world = new World();
    for (int seat = 0; seat < 3; seat++) {
      world.machines.add(Machine.founding(seat));
    }
    return world;
  }

  World copy() {
    World copy = new World();
    machines.forEach(machine -> copy.machines.add(machine.copy()));
    copy.backup = backup;
    copy.memoryBackup = memoryBackup;
    copy.snapshot = snapshot;
    copy.otherComputer = otherComputer;
    copy.committed = committed;
    copy.hasLostACommit = hasLostACommit;
    copy.written = written;
    copy.crashes = crashes;
    return copy;
  }

  Machine at(int machine) {
    return machines.get(machine);
  }

  /** Whoever knows of the replacement refuses the replaced machine. */
  boolean mayMeet(int one, int two) {
    return at(one).seat != at(two).seat
        && !(one == 1 && at(two).disk.knowsOfReplacement())
        && !(two == 1 && at(one).disk.knowsOfReplacement());
  }

  /** Machine 0 would work with the replaced machine, while machine 2 works with the new one. */
  boolean hasTwoMajorities() {
    return machines.size() > 3 && !at(3).isRestarted && !at(0).isRestarted && mayMeet(0, 1);
  }

  /** A group survives one lost disk at a time. */
  boolean mayLoseDiskOf(int seat) {
    return machines.stream().noneMatch(machine -> machine.hasLostData && machine.seat != seat);
  }

  void commit(Log log) {
    if (log.startsWith(committed)) {
      committed = log;
    } else if (!committed.startsWith(log)) {
      hasLostACommit = true;
    }
  }

  /** Each crash has its own number, so no two starts of a seat draw the same one. */
  void enter(int machine, Disk disk, boolean storesStart) {
    at(machine).enter(disk, 2 + crashes, storesStart);
  }

  @Override
  public boolean equals(Object any) {
    return any instanceof World other
        && machines.equals(other.machines)
        && Objects.equals(backup, other.backup)
        && memoryBackup.equals(other.memoryBackup)
        && Objects.equals(snapshot, other.snapshot)
        && otherComputer.equals(other.otherComputer)
        && committed.equals(other.committed)
        && hasLostACommit == other.hasLostACommit
        && written == other.written
        && crashes == other.crashes;
  }

  @Override
  public int hashCode() {
    return Objects.hash(
        machines, backup, memoryBackup, snapshot, otherComputer, committed, written, crashes);
  }
}
