"""A serving row node that was paused fills its disk with files that it has merged away, and never catches up.

Its disk is 2.2 times its data. While it catches up in live steps that stop short, it forgets no version, so every file that
it writes meanwhile stays. Once the disk is full it cannot reach a cut, which alone would free them. Needs the right to mount.
With `control` the node is killed and started in place of the pause, so it catches up by a replay.
"""

import os
import signal
import subprocess

from fs import T0, Cluster, launcher, until, verdict
from move_lib import CONTROL, command, free_mib, main, reach, say, shards, summary, text
from stores_lib import load, set_node

NODE, DISK_MIB, REVIEWS, TEXT = "east-row-1", 700, 20000, text(16000)


def run():
    with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4", "--partitions", "1") as c:
        c.kill(NODE)
        disk = c.small_disk(NODE, 2000)  # a move leaves 512 MiB to a log on the same machine
        set_node(c, NODE, heap_mb=96)  # a step is a 32nd of the heap, so a larger one needs a longer backlog
        c.start(NODE)
        for action, state in ("start", "moved"), ("finish", "finished"):
            for dc in "east", "west":
                command(c, action, dc)
            for dc in "east", "west":
                reach(c, state, dc=dc)
        subprocess.run(["mount", "-o", "remount,size=%dm" % DISK_MIB, disk], check=True)
        pid = c.node(NODE)["pid"]
        if CONTROL:
            c.kill(NODE)
        else:
            os.kill(pid, signal.SIGSTOP)
        try:
            load(
                c,
                REVIEWS,
                lambda i: (
                    '{"id":%d,"actor":%d,"time":%d,"type":"review","rating":3,"restaurant":%d,"text":"%s"}'
                    % (i, 1 if i % 2 else 2 + i % 2000, T0 + i, i % 100, TEXT)
                ),
                per_request=200,
            )
        finally:
            if CONTROL:
                c.start(NODE)
            else:
                os.kill(pid, signal.SIGCONT)
        say("%d MB are saved" % (REVIEWS * len(TEXT) // 10**6))
        is_live = lambda: all(NODE in s["live"] for s in shards(c))
        right = until(is_live, 50, 1)
        saw = "%s %s, with %d of %d MiB free" % (NODE, "keeps up" if right else "has not caught up in 50 s", free_mib(disk), DISK_MIB)
        if not right:
            say(summary(c), "|", c.log(NODE).splitlines()[-1])
            c.kill(NODE)
            c.start(NODE)
            saw += "; after a restart on the same disk: live %s, %d MiB free" % (bool(until(is_live, 40)), free_mib(disk))
    verdict(right, saw)


main(run)
