"""The row nodes are slow, the cutovers stop, and the operator accepts that with `cutover`, after which latency is never to send
those shards back. `finish` forgets this: the shards are sent back to the list store and stopped again.
Control: the same slow row nodes, without `finish`."""

import os
import signal
import threading
import time

from fs import Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, broken, command, main, reach, say, shards, summary, tally


def run():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        c.save([checkin(1 + i % 200, i, i % 50) for i in range(1, 2001)])
        command(c, "start", cutover=False)
        reach(c, "ready")
        t = Traffic(c, write_gap=0, read_gap=0.02, readers=12)
        time.sleep(8)
        pids, stop = [c.node(n)["pid"] for n in c.names("east", "row")], [0.3]

        def slow():
            while stop[0]:
                pause = stop[0]
                [os.kill(p, signal.SIGSTOP) for p in pids]
                time.sleep(pause)
                [os.kill(p, signal.SIGCONT) for p in pids]
                time.sleep(0.04)

        slowing = threading.Thread(target=slow)
        slowing.start()
        try:
            command(c, "cutover")
            if not until(lambda: all(s["goal"] == "stopped" for s in shards(c)), 100):
                broken("the cutovers did not stop: " + summary(c))
            say(summary(c))
            command(c, "cutover")
            reach(c, "moved")
            stop[0] = 0.53
            epoch = shards(c)[0]["epoch"]
            time.sleep(10)
            say("10 s after the operator's cutover:", summary(c), tally(t.reads, time.time() - 10))
            if not CONTROL:
                command(c, "finish")
            back = until(lambda: any(s["epoch"] > epoch for s in shards(c)), 30)
            time.sleep(1)
            saw = summary(c)
        finally:
            stop[0] = 0
            slowing.join()
            t.stop()
        verdict(not back, saw)


main(run)
