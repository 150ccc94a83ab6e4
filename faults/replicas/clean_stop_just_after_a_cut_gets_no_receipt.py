"""A cut between two log nodes ends. Just after that the third dies, and one of the two is stopped with SIGTERM and started. Its peer runs
and can be reached all through the stop, so the data center must serve again. The control waits three seconds after the cut's end."""

import signal
import time

from fs import checkin, until
from operator_lib import main, say
from quorum_lib import Rig

HOSTS = ["e1 east 1 gateway", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "e4 east 1 log,control,row"]


def body(bin, control):
    with Rig(bin, HOSTS, "--shards", "2", "--partitions", "4", "--store", "row") as c:
        c.save([checkin(actor, 1) for actor in range(40)], "e1")
        c.cut(["e3"], ["e2"])
        time.sleep(4)
        c.heal()
        time.sleep(3 if control else 0.1)
        c.stop("e4")
        before = len(c.log("e3"))
        c.stop("e3", how=signal.SIGTERM)
        say(
            "e3 ends with %d, and logged:\n" % c.procs["e3"].returncode
            + "\n".join(line for line in c.log("e3")[before:].splitlines() if "e2" in line or "INFO" not in line)
        )
        c.start("e3")
        events = [checkin(actor, 2) for actor in range(40)]
        if until(lambda: c.post("e1", events)[0] == 200 and c.count("e1") == 80, 30):
            return True, "the data center serves after the clean restart"
        return False, "30 s after the start, a write gets %s, and a read %s" % (c.post("e1", events), c.get("e1", "/v1/restaurants/7/counters")[0])


main(body)
