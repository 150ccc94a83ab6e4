"""With four shards finished and the others held at ready, a disk that the row nodes share with
the log falls to 500 MiB free. The copies that stand by may no longer flush, and they hold up the copies
that serve: reads and writes fail, with no node down and room on the disk. Needs the right to mount a tmpfs.
Control: the same disk and traffic, but the other shards were never started, so nothing stands by.
With the argument `unfinished` the four are only moved: calls then fail until control sends them back."""

import sys
import time

from fs import checkin, launcher, verdict
from move_lib import CONTROL, OnSmallDisk, Traffic, command, failures, free_mib, main, reach, say, summary, tally


def run():
    with OnSmallDisk(launcher(), 2000, "--memory-gb", "4.5") as c:
        c.save([checkin(1 + i % 200, i, i % 50) for i in range(1, 2001)])
        canary = [0, 1, 2, 3]
        command(c, "start", cutover=False, **({"shards": canary} if CONTROL else {}))
        reach(c, "ready", canary if CONTROL else None)
        command(c, "cutover", shards=canary)
        reach(c, "moved", canary)
        if "unfinished" not in sys.argv:
            command(c, "finish", shards=canary)
            reach(c, "finished", canary)
        t = Traffic(c, write_gap=0.05, read_gap=0.03, size=4000, per_write=10)
        time.sleep(10)
        say("before:", summary(c), "| writes", tally(t.writes), "| reads", tally(t.reads))
        c.leave_free(500)
        since = time.time()
        while time.time() - since < 90 and free_mib(c.disk) > 260:
            mark = time.time()
            time.sleep(5)
            say(free_mib(c.disk), "MiB free:", summary(c), "| writes", tally(t.writes, mark), "| reads", tally(t.reads, mark))
        t.stop()
        writes, reads = failures(t.writes, since), failures(t.reads, since)
        for x in writes[:1] + reads[:1]:
            say(x[2], x[3])
        say([line for line in c.log("east-row-1").splitlines() if "WARN" in line][-3:])
        verdict(not writes and not reads, "with %d MiB still free, %d writes and %d reads failed" % (free_mib(c.disk), len(writes), len(reads)))


main(run)
