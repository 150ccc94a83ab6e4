"""One follower is paused and falls behind. The leader is killed and started again, and one byte of its last committed entry is damaged
on the other follower. All three nodes then run, and the old leader's disk has the entry intact. So it must be repaired, and the data
center must serve again. The control damages the entry before the last."""

import signal
import time

from fs import checkin, until
from operator_lib import SetUp, main, say
from quorum_lib import Rig, long_posts, save_slowly

HOSTS = ["e1 east 1 gateway", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "e4 east 1 log,control,row"]
LEADER, DAMAGED, LAGGING = "e2", "e3", "e4"


def body(bin, control):
    with Rig(bin, HOSTS, "--shards", "2", "--partitions", "1", "--store", "row") as c:
        if not until(lambda: c.leader() == LEADER, 45):
            raise SetUp("another node leads")
        c.procs[LAGGING].send_signal(signal.SIGSTOP)
        save_slowly(c, "e1", long_posts(50, 700))
        c.save([checkin(1, 1, text="the-last-but-one")], "e1")
        c.save([checkin(1, 2, text="the-very-last")], "e1")
        time.sleep(2)

        c.damage("the-last-but-one" if control else "the-very-last", DAMAGED)
        c.stop(LEADER)
        c.procs[LAGGING].send_signal(signal.SIGCONT)
        time.sleep(3)
        c.start(LEADER)

        if until(lambda: c.post("e1", [checkin(1, 3)])[0] == 200 and c.count("e1") == 3, 45):
            return True, "the data center serves again, with every event"
        for name in LEADER, DAMAGED, LAGGING:
            say(name, "logged:\n" + "\n".join([line[:250] for line in c.log(name).splitlines() if "Raft group 0" in line][-2:]))
        return False, "45 s after all three nodes run, a write gets %s, and a read %s" % (
            c.post("e1", [checkin(1, 3)]),
            c.get("e1", "/v1/restaurants/7/counters")[0],
        )


main(body)
