"""Control's leader loses its route to the log nodes. Both its followers, the gateway and the stores still reach them, and it reaches those.
Followers are said to forward calls for a node that cannot reach the leader, so reads should go on. The control cuts a follower off instead."""

import time

from core_lib import Writers, control_leader, failed, watch_reads
from operator_lib import SetUp, main, say
from quorum_lib import Rig

HOSTS = ["g east 1 gateway"] + ["c%d east 1 control" % n for n in (1, 2, 3)] + ["l%d east 1 log,row" % n for n in (1, 2, 3)]


def body(bin, control):
    with Rig(bin, HOSTS, "--shards", "2", "--partitions", "2", "--store", "row") as c, Writers(c, "g", range(1, 5)) as writers:
        time.sleep(6)
        if failed(watch_reads(c, "g", 2)[0]):
            raise SetUp("reads fail before the cut")
        leader = control_leader(c, "east")
        victim = next(n for n in c.names("east", "control") if n != leader) if control else leader
        c.cut([victim], c.names("east", "log"))
        time.sleep(10)
        seen, _, why = watch_reads(c, "g", 20)
        say("control is led by", control_leader(c, "east"), "and writes got", dict(writers.answers))
        if failed(seen):
            c.stop(victim)
            time.sleep(5)
            say("once %s is killed, reads get" % victim, watch_reads(c, "g", 2)[0])
        return not failed(seen), "from 10 to 30 s after %s was cut off from the log nodes, reads got %s %s" % (victim, seen, why)


main(body)
