# The heap gets its pages ahead of use

Current.

In a `box` move the machine spent 7 to 9 cores in the kernel, against 2 before it, and took up to 860,000 page
faults a second. Row nodes needed up to 501 ms to reach a safepoint. They were growing into heaps that they
had never touched.

A small C program timed 2 GiB of a memory file, which is what ZGC's heap is, on the same virtual machine:

| | |
| --- | --- |
| first allocation, of pages that the host had not backed yet | 5.6 s |
| the same a moment later, after other pages were freed | 0.8 s |
| collapsing it into huge pages | 3.7 to 5.3 s, and up to 16 ms for one page |
| a chain of random reads: small pages, huge pages | 344 ns, 215 to 263 ns |

## Options

- **`-Xms` and `-XX:+AlwaysPreTouch`.** At the slower rate above, a 12 GiB node would start half a minute late
  after every crash. Huge pages would also need a system setting, `shmem_enabled`. Not run.
- **A collector with an anonymous heap**, which gets huge pages by asking. That trades a known collector for an
  unknown one in nearly full heaps. Not run.
- **A thread maps the heap's file a second time, and asks the kernel to collapse each 2 MiB.** Chosen. It needs no
  setting or privilege, writes nothing, and the node serves meanwhile. It relies on the name of ZGC's file; if
  that changes, pages come on first use as before.

Eighteen nodes prepared 78 GiB in 16 s, all of it in huge pages, and in 38 s once when the machine's memory was
nearly full. The price is that a node holds its whole heap from the start. In a move they grew to that anyway.
On a slower machine, a history that was loaded meanwhile came in no sooner than before, and twice later.

| 22 cores, one run each | the move | loading the history | kernel's cores in the backfill |
| --- | --- | --- | --- |
| cb5e370 | 42.0 s | 102 s | 7 to 9 |
| with this (the load at c5d1aa8) | 25.4 s | 68 s | 3 to 6 |

## The load generator had the same fault

Three rounds on a kept history had one second in which the generator itself ran over 100 ms late. In the one that I
traced, its heap had just outgrown the part that it had touched. The launcher now has it touch 2% of the machine's
memory first, and collect every 5 s.
