# Checking what the overflow reads back

Current. It adds to [list-overflow](list-overflow.md), and closes [a bug](bugs/damaged-overflow-gives-wrong-answers.md).

## The problem

The overflow is mapped memory that is changed in place, a few bytes at a time, while readers take no lock. The system writes it out and reads it back when it likes, and tells nobody.

## The options

Only the last was built.

| option | result |
| --- | --- |
| A checksum in each block | It misses the buckets' slots, the allocator's tags and lists, and the pointers that change under readers. It also lengthens every block in memory |
| A cache of our own, with checked reads and writes of whole pages | The overflow begins when the node has no memory left for one, and the system's cache would go unused |
| Checksums in the file, beside the data | A disk that fails for some seconds loses both writes. The old bytes then fit the old checksum |
| **A CRC-32C in memory for each 512 bytes, checked at each access** | Taken. It covers every kind of byte with one rule, below the code that knows what they mean |

An access copies its sector to the heap, and uses only that copy. Checking in place would leave a moment in which the system could read the page again.
A thread keeps its last copy until the page is written, so the fields of one block cost one check.

A reader can meet a sector whose writer has yet to set the checksum. Each page counts the beginnings and ends of its writes, so the reader knows whether to try again. A lock would have let a starved digest hold up pages.

Damage can stop a write halfway through the allocator's lists. So the store takes and frees nothing more, and its pages go back by a list on the heap. A page is zeroed for its next owner, without being read, so one fault costs one replay.

## What it costs

One thread changed and read 500,000 counters at random, in a store that lay wholly in memory or wholly in a cached overflow. These are processor times, from two alternating runs on a very busy host.

| ns for one counter | 0.12.0 | checked |
| --- | --- | --- |
| a change, in memory | 447, 523 | 528, 342 |
| a read, in memory | 651, 707 | 721, 483 |
| a change, in the overflow | 472, 483 | 4,001, 2,661 |
| a read, in the overflow | 523, 543 | 1,974, 993 |

So the host's noise hides any cost in memory. A change in the overflow takes five to eight times as long, since each of its small writes computes a checksum anew. A cold page takes 130,000 ns, so this was left as it is.
Shorter sectors should be quicker, and would take more than today's 1/128 of the overflow in memory. They were not tried.
