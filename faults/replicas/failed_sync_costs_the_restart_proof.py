"""Beside a dead machine, a log leader's syncs fail for a moment and its process is restarted. The side then stays down, with a sound disk.

Promise: with one log or control node dead, a second one's process can stop or crash and start again, and the side serves with no operator.
Trigger: the leader's syncs of its segments fail with EIO for 2 s before its process is stopped. The disk is sound again when it starts.
Control: the same syncs fail on the follower, which is then restarted in the same way.
"""

import signal
import time

from fs import checkin, launcher, until
from leaders_lib import Writers
from loss_lib import CONTROL, need, run, say
from quorum_lib import EIO
from sickness_lib import SmallRig

LINES = ["e%d east 1 log,control,row" % i for i in (1, 2, 3)] + ["g1 east 1 gateway"]


def main():
    with SmallRig(launcher(), LINES, "--shards", "2", "--partitions", "1", "--store", "row") as c:
        writers = Writers(c, "g1", [1, 2])
        time.sleep(4)
        leader = need(until(c.leader, 20), "no leader")
        follower, dead = [n for n in c.names("east", "log") if n != leader]
        c.stop(dead)
        time.sleep(4)
        c.save([checkin(9, 1)], "g1")
        leader = need(until(lambda: c.leader(0, [leader, follower]), 20), "no leader")
        victim = next(n for n in c.names("east", "log") if n != dead and (n == leader) != CONTROL)
        c.disks(("s", "/%s/log-0/raft/0" % victim, EIO))
        time.sleep(2)
        c.stop(victim, how=signal.SIGTERM)
        c.disks()
        c.start(victim)
        began = time.time()
        served = until(lambda: c.post("g1", [checkin(9, 2)])[0] == 200 and c.count("g1") == 2, 50)
        say(c.log(victim)[-900:])
        writers.over = True
        return bool(served), "serves %.0f s after the restart" % (time.time() - began) if served else "still down after 50 s: %s" % (
            c.post("g1", [checkin(9, 2)]),
        )


run(main)
