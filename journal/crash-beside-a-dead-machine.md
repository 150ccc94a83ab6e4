# A crash beside a dead machine

Current, since release 0.12.0. **A crashed replica rejoins with one peer, by a proof in its machine's memory.** A reboot beside a dead machine still needs that machine or its replacement.
Since 0.13.0 [receipts lapse](lapsing-receipts.md), and count only with a [pledge](pledges.md), which settles the last two points of "What remains".

## The problem

[A restarted replica](restart-rule.md) asks both peers, since its disk may be old and it may have promised either of them something. [Receipts](replica-states.md) lifted that after a clean stop only.
A stress test of 0.9.3 lost a zone, and later killed one process. The data center gave 503 for 49 s, until a person replaced the dead machine. An out-of-memory kill does the same, and it is likeliest when two machines carry the load of three.

## The model

The last shortcut here [lost events](bugs/replaced-machine-forms-a-second-majority.md), so I checked the candidates exhaustively before writing any of them. `RestartModel` in the tests of `consensus` has three seats, and each vote, append and survey is one step.
One machine has a backup, and can restart, reboot, or start on a second computer with the same address. Another can be replaced while it runs on. Only one seat at a time has lost data. A run fails if two commits disagree.

Each cell is the number of states that were searched with no failure, or the steps of the shortest failure. All have two entries and two terms.

| when one peer is enough | a crash and a replacement | two crashes | two crashes and a replacement |
| --- | --- | --- | --- |
| never, as after a crash in 0.11.0 | 112,603 | 114,998 | 858,146 |
| always | **7 steps** | **8 steps** | **7 steps** |
| the two have shut the third out, and the peer has kept running | **11 steps** | 1,340,218 | **fails** |
| the disk holds what the machine's memory marks | **11 steps** | **11 steps** | **fails** |
| the peer honours a receipt, and nothing is marked | **8 steps** | **8 steps** | **fails** |
| both, but a receipt is kept when its giver's seat starts anew | **11 steps** | 360,584 | **fails** |
| **both** | 340,918 | 417,467 | 1,888,859 on one computer; **12 steps** on two |

The last row also holds with three terms, for a crash and a replacement (4,514,612 states) and for two crashes (4,785,239), and with two terms for three crashes (2,763,383).
The model leaves out late messages, seats that move, and damage. The simulation has those.

## Shutting the third out is not as safe

The idea was Kafka's shrinking set of in-sync replicas. A and B record that C is out, and from then on every commit and vote has both of them. So either one, restarted on any disk, needs only the other.
Without replacements it is right: the model found nothing in 15 million states with three terms. With one, it fails like this:

1. A and B shut C out, and A is backed up.
2. B is cut off and replaced. The new B joins with A, and they commit an entry.
3. A is restored from the backup, with its old cluster file, and reaches only the old B. That one has kept running since the record, so the two go on without the entry.

A and the old B see exactly what they would see after an ordinary reboot, so no further message helps. It is the bug that 0.9.1 mended, and it would come back for every group with a dead member.
The idea also needs two new kinds of record inside Raft. And it trades one outage for another, since a C that was only cut off can no longer form a majority with A when B dies. So I dropped it.

## What was built

Receipts had rested on two facts: the disk is the one that stopped, and nobody has held the seat since. Neither needs a clean stop.

- **The mark.** A replica keeps its term, its vote and a digest of its last entry in a mapped file of `/dev/shm`, and changes them before any message tells of them. That costs a checksum of one entry and nine stores for each step, with no system call. A start keeps the proof only if its disk holds at least that much.
- **The receipts** are asked for on entering Raft, and again every second, since their giver may have restarted out of reach. A start on another machine ends them at both peers, as before.
- **A replica drops a peer's receipt before it answers that peer's survey after a restart.** Otherwise an idle group's backup would match the mark, and pair up with a replaced machine.

A stop now has no step of its own but the hand-over. Its requests with their three timeouts, and the file that described the stopped disk, are gone. They are in e0206a83.
The proof is still used only while a peer is silent, and only with a peer that has not restarted. So the layers above meet no state that a clean stop could not give them before.

On real processes, with one of three machines dead, the other two were killed in turn three times. The side served again each time, and counted all 587 saved events. Release 0.11.0 gave 503 until the script gave up after 45 s (`crash_beside_a_dead_machine_stops_a_side`).
If the proof ignores the disk, the simulated cluster loses saved entries and stops (`PlantedBugsTest`).

## What remains

- **A reboot beside a dead machine** loses the proof. It is step 3 above, seen from A and B, so only a clock or a witness outside the group could allow it.
- **The model's failure in 12 steps.** A node moves to a second computer with the same address, and there it answers the replacement of a running B. It then returns to the first computer, which has not rebooted, with a disk and a cluster file from before the replacement, and reaches only the old B.
  Those are two machines that the group has left behind, as in the known limit of two replaced machines. Release 0.11.0 has the same run if the node left the first computer by a clean stop. Now a crash will do too.
- A copy of `/dev/shm` that is restored with its disk, or a snapshot of a running machine, passes for the original.

## A power cut with one dead machine

All three lose power, and only A and B return. No system can go on there if it also goes on with two members of three, survives one old disk, and acknowledges a write without the other data center.

| | what happened before the power cut | what A and B then have |
| --- | --- | --- |
| one world | nothing | their disks from some earlier moment |
| another | B was cut off. A and C acknowledged a write, which the other data center has not fetched. Afterwards A's disk was put back to that moment | the same disks |

A and B cannot tell the two apart, and neither can anyone whom they reach. Serving is right in the first, and loses a saved write in the second. `RestartModelTest` finds both worlds.
So `power_cut_with_one_dead_machine_keeps_a_side_down` stays an expected failure. etcd passes it because it trusts every disk.

## Wrong guesses

- I expected the mark and the receipts to be safe in every run. The model's failure in 12 steps showed a limit that the receipts of a clean stop had had unnoticed.
- My first model blamed shutting out without any replacement. It had let a rejoining replica forget the record, which a real log would have brought back.
