# A gateway that was suspended hid how far behind it was

## Found by

An independent test against other systems' known bugs, by a model.

## How it showed

After a suspend of 50 s in a partition, a gateway answered without `Feedshift-Behind`, then with 4 where 53 was true, and a chain of refreshes missed a post.

## Cause

All ages went by `System.nanoTime`, which stands still while a machine is suspended.

## Fix

The clock of all nodes is now `CLOCK_BOOTTIME`, so a suspend is like any other pause, for control too. Reading it is a foreign call, which took 43 ns where `System.nanoTime` took 27, and up to 120 with only the quick compiler.

A hypervisor that hides a pause from every clock of its guest is not covered: nothing on that machine can notice it. Counting each later step of the wall clock as a pause was considered and left out, since setting a clock would then time out every open call and make all peers look dead.

## Test

`BootClockTest`, which runs in a time namespace, and the script `suspended_gateway_forgets_time_behind`.
