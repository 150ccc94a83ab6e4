package feedshift.consensus.model;

import java.util.Objects;

/** A replica in the {@link RestartModel}: its disk, its machine's memory, and its process. */
final class Machine {
  final int seat;
  Disk disk;
  Memory memory;

  /** The start of machine 0 that holds this process's receipt, or 0. */
  int receiptFor;

  /** Whether that receipt comes with a pledge. */
  boolean holdsPledge;

  boolean isRestarted;
  boolean leads;

  /** Whether this process stored the record that shuts a member out. */
  boolean sawShutOut;

  /** Whether this process has waited outside Raft for longer than a receipt lasts. */
  boolean hasWaited;

  /** Only the model knows this. It lasts until the replica has rejoined. */
  boolean hasLostData;

  private Machine(int seat, Disk disk, Memory memory) {
    this.seat = seat;
    this.disk = disk;
    this.memory = memory;
  }

  static Machine founding(int seat) {
    Disk disk = Disk.EMPTY.withBallot(1, seat < 2).withStart(seat == 0 ? 1 : 0);
    Machine machine = new Machine(seat, disk, Memory.EMPTY);
    if (seat == 0) {
      machine.leads = true;
      machine.memory = new Memory(1, disk).withReceiptOf(1, 1).withReceiptOf(2, 2);
    } else {
      machine.receiptFor = 1;
    }
    return machine;
  }

  static Machine replacing(int seat) {
    Machine machine = new Machine(seat, Disk.EMPTY.knowingOfReplacement(), Memory.EMPTY);
    machine.isRestarted = true;
    machine.hasLostData = true;
    return machine;
  }

  Machine copy() {
    Machine copy = new Machine(seat, disk, memory);
    copy.receiptFor = receiptFor;
    copy.holdsPledge = holdsPledge;
    copy.isRestarted = isRestarted;
    copy.leads = leads;
    copy.sawShutOut = sawShutOut;
    copy.hasWaited = hasWaited;
    copy.hasLostData = hasLostData;
    return copy;
  }

  void promise(Disk changed) {
    disk = changed;
    if (seat == 0) {
      memory = memory.withMark(changed);
    }
  }

  void restart(Disk found, Memory kept) {
    hasLostData |= !found.equals(disk);
    disk = found;
    memory = kept;
    receiptFor = 0;
    holdsPledge = false;
    isRestarted = true;
    leads = false;
    sawShutOut = false;
    hasWaited = false;
  }

  void enter(Disk adopted, int newStart, boolean storesStart) {
    if (seat == 0 && memory.start() == 0) {
      memory = new Memory(newStart, adopted);
    }
    promise(storesStart ? adopted.withStart(memory.start()) : adopted);
    isRestarted = false;
    hasWaited = false;
    hasLostData = false;
  }

  @Override
  public boolean equals(Object any) {
    return any instanceof Machine other
        && disk.equals(other.disk)
        && memory.equals(other.memory)
        && receiptFor == other.receiptFor
        && holdsPledge == other.holdsPledge
        && isRestarted == other.isRestarted
        && leads == other.leads
        && sawShutOut == other.sawShutOut
        && hasWaited == other.hasWaited
        && hasLostData == other.hasLostData;
  }

  @Override
  public int hashCode() {
    return Objects.hash(
        disk,
        memory,
        receiptFor,
        holdsPledge,
        isRestarted,
        leads,
        sawShutOut,
        hasWaited,
        hasLostData);
  }
}
