# Receipts that lapse

Current, since release 0.13.0. It closes the run over two computers that [the restart proof](crash-beside-a-dead-machine.md) had left open, and shows that a snapshot with memory cannot be closed.
[Pledges](pledges.md) have since closed the restored proof that "A snapshot with memory" leaves open.

## Two computers

A node crashes on computer X, and starts on Y with the same address. There it answers the replacement of its peer B, whose old machine runs on. It returns to X with the disk that it had there, and reaches only the old B, which honours its receipt.
X and the old B see just what they would see after a crash beside a dead third member. So no message helps, and only time can tell the two apart.

| option | result |
| --- | --- |
| Drop the rejoin with one peer | Safe. But every crash beside a dead machine would stop a data center until a person comes |
| The disk remembers its computer, by `/etc/machine-id` | Not built. Images and containers share that id |
| Receipts lapse, and every replacement waits for that | Not built. It adds the wait to every replacement, although the danger needs a member without a proof |
| Receipts lapse, and a replacement waits only beside a member without a proof | The model fails in 9 steps. A proof that an earlier start left on Y still fits the newer disk, so Y does not wait |
| **The same, and the ballot names the start whose proof counts** | Chosen |

Receipts lapse once no process of the replica has run on the computer for 60 s, by its boot clock. A hypervisor can stop that clock, so the giver also compares it with its own, and allows it to lose 2 s.
The rule fails only if both machines' clocks were stopped.
A member without a proof may have left one elsewhere, at the latest when its process started. So a group with a new machine waits until that process has run for 63 s.
A machine is new if its node has had another, and its disk is empty or was last in Raft elsewhere. That covers an address that was edited by hand.

Only one process may run for a node at one address. Two of them and a replaced machine are a second majority with no restart at all.

## What the model says

In `RestartModel`, a receipt lapses only in the step in which the other computer waits it out. So the search has every run that a real clock allows. All rows have a replacement and two computers.

| rule | terms, entries, restarts | sought | result |
| --- | --- | --- | --- |
| 0.12.0 | 2, 2, 2 | two commits that disagree | **found in 12 steps** |
| chosen | 2, 2, 1 | the same | none in 438,132 states |
| chosen | 2, 2, 2 | the same | none in 6,275,677 states |
| 0.12.0 | 2, 0, 4 | two majorities | **found in 6 steps** |
| without the start in the ballot | 3, 0, 3 | the same | **found in 9 steps** |
| chosen | 2, 0, 4 | the same | none in 2,019,832 states |

## What it costs

- A process that is back only after more than a minute needs both peers. So does one whose machine was frozen for over 2 s since it last reached its live peer. Beside a dead machine, the data center then waits for an operator, as after a reboot. Release 0.12.0 had no such limit.
- A replacement that comes within 63 s of a peer's start after a reboot waits out the rest of that time. With a shorter lapse the wait would be shorter, but a slow restart would need a person, which is worse. A restart on three busy cores has taken 13 s.
- A proof of 0.12.0 has no stamp, so each node's first start on 0.13.0 needs both peers.
- The ballot has two more fields, which older releases skip. No write or sync was added.

## A snapshot with memory

A snapshot of a running machine keeps its process, `/dev/shm`, the boot id and the boot clock. Take two runs of members A, B and C.

| | what happened | what A and B then have |
| --- | --- | --- |
| one run | A and B stood still, or were cut off. C died | what they had at some moment |
| another | A snapshot of A was taken at that moment. A and C acknowledged a write that B had yet to get. C died, and A was resumed from the snapshot | the same, bit for bit |

A and B must go on in the first run, or the group would not survive one death. They then do so in the second too, and lose the write.
`RestartModelTest.aResumedSnapshotBesideALaggingMemberLooksLikeAPause` finds the second run in four steps. No process restarts in it, so **dropping the restart proof would not help**, and the model loses a commit under that rule too.
Clocks can only narrow this. A hypervisor may set them forward or leave them, and a commit takes a millisecond, so no bound on a pause is short enough. The other data center is no witness, since a write is acknowledged without it.
Only a commit on all three members, or a counter that no snapshot puts back, would close it. The guarantees now name the case.

What can be seen is a restored proof whose process starts anew, so that is refused:

- Each request for a receipt carries a stamp that the proof holds. A peer that has heard a later stamp ends the receipt.
- A peer that has heard nothing since then sees that the machine's clock has gone back, if it has by over 2 s.
- If the clock has run on, the proof has lapsed after a minute.

So a restored proof passes only if it is under a minute old, its machine's clock has run on, and the peer was cut off within a second of the copy. The script that first showed the loss does just that, and still fails, unless a request happens to fall between its copy and its cut.
To the two members, that is a crash at the moment of the copy. A check of the file's inode would have passed the script, and closed nothing, since a real snapshot keeps the inode.
`restored_restart_proof_forgets_saved_events` is the same script with four seconds between the copy and the cut.

I also weighed honouring a receipt only if its giver had not lost both peers at once. That passes the first script, but a link that fails a little later defeats it, and it does nothing for a resumed process.

## Wrong guesses

- I took the snapshot for a hole of the restart proof. The model's shortest loss has no restart in it.
- My first lapse counted from the last request for a receipt, which only a replica in its seat makes. An independent test of the fix, by a model, restarted a node within seconds and kept its disk full for 65 s. The data center then needed an operator. Only the time without a process matters, so that is what counts now.
- It also kept one time for both receipts. Renewing that would have revived the lapsed receipt of a silent peer, so a renewal drops those first.
