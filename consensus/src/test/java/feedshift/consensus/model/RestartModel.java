package feedshift.consensus.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Every run of a small Raft group, under one rule for restarts. It shares no code with the product.
 *
 * <p>A vote, an append with its commit, and a survey are each one step, so a machine that is dead
 * or cut off is one that takes no steps. Machines 0 to 2 hold the seats, and machine 3 can replace
 * machine 1, which keeps running. Machine 0 has a backup, and a second computer to start on. Only
 * its memory is followed. The other disks never go back, so they may pass any check of it.
 *
 * <p>Time passes only in the steps that wait out the other computer's receipts, or a pledge. At all
 * other times those may last, which leaves every run that a lapse would cut short.
 */
final class RestartModel {
  /** When one peer's answer is enough for a restarted replica. */
  enum Rule {
    NEVER,
    ALWAYS,
    /** The two have agreed to shut the third out, and the peer has kept running since. */
    THIRD_IS_SHUT_OUT,
    /** The disk holds what the machine's memory marks, and the peer honours its receipt. */
    MARK_AND_RECEIPT,
    /**
     * Receipts also lapse, and a replacement does not join until a member without a proof has
     * waited for that. The disk must name the proof's start.
     */
    LAPSING_RECEIPT,
    /**
     * The product's rule. The peer must also hold the replica's pledge to ignore the third, and a
     * replacement does not join while there is one.
     */
    PLEDGE,
    /** The same, but a replacement does not wait for a pledge. */
    PLEDGE_BESIDE_A_REPLACEMENT,
    /** As {@link #LAPSING_RECEIPT}, but any proof whose mark is on the disk spares the wait. */
    LAPSE_WITHOUT_START_ON_DISK,
    MARK_ALONE,
    RECEIPT_ALONE,
    /** As {@link #MARK_AND_RECEIPT}, but a receipt is kept when its giver's seat starts anew. */
    RECEIPT_OUTLASTS_ITS_GIVER
  }

  /** What can be put back of machine 0, beside its disk. */
  enum Copied {
    NOTHING,
    MEMORY,
    MEMORY_AND_PROCESS
  }

  record Limits(
      int terms,
      int entries,
      int crashes,
      boolean mayReplace,
      boolean hasOtherComputer,
      Copied copied) {}

  /** The steps to the state that was sought, if there is one, and how many states were visited. */
  record Outcome(Optional<List<String>> steps, int states) {}

  private static final int SEATS = 3;
  private static final int REPLACED = 1;
  private static final int NEWCOMER = 3;

  private final Rule rule;
  private final Limits limits;

  RestartModel(Rule rule, Limits limits) {
    this.rule = rule;
    this.limits = limits;
  }

  /** Searches breadth first, so the steps are as few as can be. */
  Outcome find(Predicate<World> sought) {
    record Arrival(World from, String step) {}
    Map<World, Arrival> seen = new HashMap<>();
    ArrayDeque<World> queue = new ArrayDeque<>(List.of(World.first()));
    seen.put(queue.getFirst(), new Arrival(null, ""));

    while (!queue.isEmpty()) {
      World world = queue.remove();
      if (sought.test(world)) {
        List<String> steps = new ArrayList<>();
        for (Arrival at = seen.get(world); at.from() != null; at = seen.get(at.from())) {
          steps.addFirst(at.step());
        }
        return new Outcome(Optional.of(steps), seen.size());
      }
      follow(
          world,
          (step, next) -> {
            if (seen.putIfAbsent(next, new Arrival(world, step)) == null) {
              queue.add(next);
            }
          });
    }
    return new Outcome(Optional.empty(), seen.size());
  }

  private void follow(World world, BiConsumer<String, World> out) {
    for (int one = 0; one < world.machines.size(); one++) {
      write(world, one, out);
      crash(world, one, out);
      for (int two = 0; two < world.machines.size(); two++) {
        if (world.mayMeet(one, two)) {
          pair(world, one, two, out);
        }
      }
    }

    if (world.backup == null && world.crashes < limits.crashes()) {
      World next = world.copy();
      next.backup = world.at(0).disk;
      next.memoryBackup = limits.copied() == Copied.MEMORY ? world.at(0).memory : Memory.EMPTY;
      out.accept("back up 0", next);
    }
    if (world.at(0).memory.pledgedTo() != Disk.NOBODY) {
      World next = world.copy();
      endPledges(next);
      out.accept("the pledge of 0 lapses", next);
    }
    if (receiptsLapse() && mayRunElsewhere(world.at(0))) {
      World next = world.copy();
      next.at(0).hasWaited = true;
      next.otherComputer = world.otherComputer.lapsed();
      endPledges(next);
      out.accept("0 waits", next);
    }
    if (limits.copied() == Copied.MEMORY_AND_PROCESS) {
      takeOrResumeSnapshot(world, out);
    }
    if (limits.mayReplace() && world.machines.size() == SEATS && world.mayLoseDiskOf(REPLACED)) {
      World next = world.copy();
      next.machines.add(Machine.replacing(REPLACED));
      out.accept(NEWCOMER + " replaces " + REPLACED, next);
    }
  }

  /** A copy of the memory keeps its pledge, since its clock may go back with it. */
  private static void endPledges(World world) {
    world.at(0).memory = world.at(0).memory.withPledgeTo(Disk.NOBODY);
    world.machines.forEach(machine -> machine.holdsPledge = false);
  }

  private boolean needsPledge() {
    return rule == Rule.PLEDGE || rule == Rule.PLEDGE_BESIDE_A_REPLACEMENT;
  }

  private boolean storesStart() {
    return rule == Rule.LAPSING_RECEIPT || needsPledge();
  }

  private boolean receiptsLapse() {
    return storesStart() || rule == Rule.LAPSE_WITHOUT_START_ON_DISK;
  }

  private static boolean mayRunElsewhere(Machine machine) {
    return machine.isRestarted && machine.memory.start() == 0 && !machine.hasWaited;
  }

  private void takeOrResumeSnapshot(World world, BiConsumer<String, World> out) {
    World next = world.copy();
    if (world.snapshot == null) {
      next.snapshot = world.at(0).copy();
      out.accept("take a snapshot of 0", next);
    } else if (world.mayLoseDiskOf(0)) {
      next.machines.set(0, world.snapshot.copy());
      out.accept("0 is resumed from its snapshot", next);
    }
  }

  private void pair(World world, int one, int two, BiConsumer<String, World> out) {
    Machine first = world.at(one);
    Machine second = world.at(two);
    if (first.isRestarted) {
      rejoinWithOne(world, one, two, out);
      for (int three = two + 1; three < world.machines.size(); three++) {
        if (world.mayMeet(one, three) && world.mayMeet(two, three)) {
          rejoinWithBoth(world, one, two, three, out);
        }
      }
    } else if (!second.isRestarted) {
      if (first.disk.shutOut() != second.seat && second.disk.shutOut() != first.seat) {
        if (first.memory.listensTo(second.seat) && second.memory.listensTo(first.seat)) {
          elect(world, one, two, out);
        }
        if (second.memory.listensTo(first.seat)) {
          replicate(world, one, two, out);
        }
      }
      if (rule == Rule.THIRD_IS_SHUT_OUT) {
        shutOutOrLetBack(world, one, two, out);
      } else if (one == 0 && rule != Rule.NEVER && rule != Rule.ALWAYS) {
        askForReceipt(world, two, out);
      }
    }
  }

  private void askForReceipt(World world, int giver, BiConsumer<String, World> out) {
    Memory memory = world.at(0).memory;
    int seat = world.at(giver).seat;
    World next = world.copy();
    next.at(giver).holdsPledge &= world.at(giver).receiptFor == memory.start();
    next.at(giver).receiptFor = memory.start();
    next.at(0).memory = memory.withReceiptOf(seat, giver);
    if (world.memoryBackup.hasReceiptOf(seat, giver)) {
      next.memoryBackup = world.memoryBackup.withoutReceiptOf(seat);
    }
    out.accept("0 gets a receipt from " + giver, next);

    if (needsPledge() && memory.listensTo(seat)) {
      for (boolean pledges : new boolean[] {true, false}) {
        World after = next.copy();
        after.at(giver).holdsPledge = pledges;
        after.at(0).memory = next.at(0).memory.withPledgeTo(pledges ? seat : Disk.NOBODY);
        out.accept(pledges ? "0 pledges to " + giver : giver + " releases 0", after);
      }
    }
  }

  private void write(World world, int leader, BiConsumer<String, World> out) {
    if (world.at(leader).leads && world.written < limits.entries()) {
      World next = world.copy();
      Disk disk = world.at(leader).disk;
      next.at(leader).promise(disk.withLog(disk.log().plus(disk.term(), next.written++)));
      out.accept(leader + " appends", next);
    }
  }

  private void elect(World world, int candidate, int voter, BiConsumer<String, World> out) {
    Disk asks = world.at(candidate).disk;
    Disk votes = world.at(voter).disk;
    int least = Math.max(asks.term() + 1, votes.term() + (votes.hasVoted() ? 1 : 0));
    for (int term = least; term <= limits.terms() && !votes.log().isAfter(asks.log()); term++) {
      World next = world.copy();
      next.at(candidate).promise(asks.withBallot(term, true));
      next.at(voter).promise(votes.withBallot(term, true));
      next.at(candidate).leads = true;
      next.at(voter).leads = false;
      out.accept(voter + " elects " + candidate + " in term " + term, next);
    }
  }

  private void replicate(World world, int leader, int follower, BiConsumer<String, World> out) {
    Disk sends = world.at(leader).disk;
    Disk takes = world.at(follower).disk;
    if (!world.at(leader).leads || takes.term() > sends.term()) {
      return;
    }
    World next = world.copy();
    boolean hasVoted = takes.hasVoted() && takes.term() == sends.term();
    Log log = takes.log().startsWith(sends.log()) ? takes.log() : sends.log();
    next.at(follower).promise(takes.withBallot(sends.term(), hasVoted).withLog(log));
    next.at(follower).leads = false;
    if (sends.log().lastTerm() == sends.term()
        && world.at(leader).memory.listensTo(world.at(follower).seat)) {
      next.commit(sends.log());
    }
    out.accept(follower + " follows " + leader, next);
  }

  /** Both store the record at once, with equal logs, which is the best case for that rule. */
  private void shutOutOrLetBack(World world, int one, int two, BiConsumer<String, World> out) {
    Disk first = world.at(one).disk;
    Disk second = world.at(two).disk;
    int third = SEATS - world.at(one).seat - world.at(two).seat;
    boolean isLevel = first.term() == second.term() && first.log().equals(second.log());
    if (world.at(one).leads
        && isLevel
        && first.shutOut() == second.shutOut()
        && (first.shutOut() == Disk.NOBODY || first.shutOut() == third)) {
      boolean shutsOut = first.shutOut() == Disk.NOBODY;
      World next = world.copy();
      for (Machine each : List.of(next.at(one), next.at(two))) {
        each.promise(each.disk.withShutOut(shutsOut ? third : Disk.NOBODY));
        each.sawShutOut = shutsOut;
      }
      out.accept(one + " and " + two + (shutsOut ? " shut out " : " let back ") + third, next);
    }
  }

  private void crash(World world, int machine, BiConsumer<String, World> out) {
    if (world.crashes == limits.crashes()) {
      return;
    }
    List<Disk> disks = new ArrayList<>(List.of(world.at(machine).disk));
    if (machine == 0 && world.backup != null && world.mayLoseDiskOf(0)) {
      disks.add(world.backup);
    }
    if (disks.size() > 1 && !world.memoryBackup.equals(Memory.EMPTY)) {
      out.accept(
          "0 restarts on its backup with its memory",
          restarted(world, 0, world.backup, world.memoryBackup));
    }
    for (Disk disk : disks) {
      String on = disk.equals(disks.getFirst()) ? "" : " on its backup";
      Memory memory = world.at(machine).memory;
      out.accept(machine + " restarts" + on, restarted(world, machine, disk, memory));
      if (machine == 0) {
        out.accept(machine + " reboots" + on, restarted(world, machine, disk, Memory.EMPTY));
      }
      if (machine == 0 && limits.hasOtherComputer()) {
        World next = restarted(world, machine, disk, world.otherComputer);
        next.otherComputer = memory;
        out.accept(machine + " starts on its other computer" + on, next);
      }
    }
  }

  private World restarted(World world, int machine, Disk disk, Memory memory) {
    World next = world.copy();
    next.crashes++;
    boolean isOfDisk = !storesStart() || memory.start() == disk.start();
    boolean keepsMemory = rule == Rule.RECEIPT_ALONE || (memory.isHeldBy(disk) && isOfDisk);
    next.at(machine).restart(disk, keepsMemory ? memory : Memory.EMPTY);
    return next;
  }

  private void rejoinWithOne(World world, int machine, int peer, BiConsumer<String, World> out) {
    Machine self = world.at(machine);
    Machine other = world.at(peer);
    int start = self.memory.start();
    boolean isEnough =
        switch (rule) {
          case NEVER -> false;
          case ALWAYS -> true;
          case THIRD_IS_SHUT_OUT -> other.sawShutOut && other.disk.shutOut() != self.seat;
          case MARK_ALONE -> machine == 0 ? start != 0 : !self.hasLostData;
          case MARK_AND_RECEIPT,
              PLEDGE,
              PLEDGE_BESIDE_A_REPLACEMENT,
              LAPSING_RECEIPT,
              LAPSE_WITHOUT_START_ON_DISK,
              RECEIPT_ALONE,
              RECEIPT_OUTLASTS_ITS_GIVER ->
              machine == 0
                  ? other.receiptFor == start && self.memory.hasReceiptOf(other.seat, peer)
                  : !self.hasLostData;
        };
    if (!isEnough || other.isRestarted || (needsPledge() && machine == 0 && !other.holdsPledge)) {
      return;
    }

    World next = surveyed(world, machine, peer);
    if (rule == Rule.THIRD_IS_SHUT_OUT || rule == Rule.ALWAYS) {
      enterAsAfterALoss(next, machine, peer);
    } else {
      Disk disk = next.at(machine).disk;
      Log better = other.disk.log().isAfter(disk.log()) ? other.disk.log() : disk.log();
      if (needsPledge()) {
        disk = disk.withBallot(Math.max(disk.term(), other.disk.term()), true);
      } else if (better.lastTerm() > disk.term()) {
        disk = disk.withBallot(better.lastTerm(), false);
      }
      next.enter(machine, disk.withLog(better), storesStart());
    }
    out.accept(machine + " rejoins with " + peer + " alone", next);
  }

  private void rejoinWithBoth(
      World world, int machine, int one, int two, BiConsumer<String, World> out) {
    boolean meetsNewcomer =
        List.of(machine, one, two).contains(NEWCOMER) && world.at(NEWCOMER).disk.term() == 0;
    boolean isPledged = rule == Rule.PLEDGE && world.at(0).memory.pledgedTo() != Disk.NOBODY;
    if (receiptsLapse() && meetsNewcomer && (isPledged || mayRunElsewhere(world.at(0)))) {
      return;
    }
    World next = surveyed(surveyed(world, machine, one), machine, two);
    enterAsAfterALoss(next, machine, one, two);
    if (next.at(machine).disk.term() <= limits.terms()) {
      out.accept(machine + " rejoins with " + one + " and " + two, next);
    }
  }

  /** It follows a leader of the highest term, or takes the best log and a term above all. */
  private void enterAsAfterALoss(World world, int machine, int... peers) {
    Disk own = world.at(machine).disk;
    Disk best = own;
    int highest = own.term();
    boolean isAnyRestarted = false;
    for (int peer : peers) {
      Disk disk = world.at(peer).disk;
      best = best.log().isAfter(disk.log()) ? best : disk;
      highest = Math.max(highest, disk.term());
      isAnyRestarted |= world.at(peer).isRestarted;
    }

    Disk entered = own.withBallot(highest + 1, false);
    for (int peer : peers) {
      if (!isAnyRestarted && world.at(peer).leads && world.at(peer).disk.term() == highest) {
        best = world.at(peer).disk;
        entered = own.withBallot(highest, true);
      }
    }
    int shutOut = best.shutOut();
    for (int peer : peers) {
      shutOut = world.at(peer).sawShutOut ? world.at(peer).disk.shutOut() : shutOut;
    }
    world.enter(machine, entered.withLog(best.log()).withShutOut(shutOut), storesStart());
  }

  /** The two share what they know of the replacement, and end the receipts that no longer hold. */
  private World surveyed(World world, int machine, int peer) {
    World next = world.copy();
    Machine self = next.at(machine);
    Machine other = next.at(peer);
    if (self.disk.knowsOfReplacement() || other.disk.knowsOfReplacement()) {
      self.disk = self.disk.knowingOfReplacement();
      other.disk = other.disk.knowingOfReplacement();
    }
    if (machine == 0 && other.receiptFor != self.memory.start()) {
      other.receiptFor = 0;
      other.holdsPledge = false;
    }
    if (rule != Rule.RECEIPT_OUTLASTS_ITS_GIVER) {
      other.memory = other.memory.withoutReceiptOf(self.seat);
    }
    return next;
  }
}
