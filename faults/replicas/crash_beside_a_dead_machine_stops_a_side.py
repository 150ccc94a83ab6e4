"""One log and control machine is dead, and the processes of the other two are killed and started in turn, under writes.

Right: the side serves again each time with no operator, and no acknowledged event is missing. The control has no dead machine.
"""

import time

from fs import checkin, until
from operator_lib import Deployed, main, say
from writers_lib import Writers

HOSTS = ["e1 east 1 gateway", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "e4 east 1 log,control,row"]


def body(bin, control):
    with Deployed(bin, HOSTS, "--store", "row", "--shards", "2", "--partitions", "3", "--no-tls") as c, Writers(c, "e1") as writers:

        def serves():
            return c.call("e1", "POST", "/v1/events", [checkin(99, 1, 8)])[0] == 200 and c.get("e1", "/v1/restaurants/8/counters")[0] == 200

        if not control:
            c.stop("e4")
        time.sleep(3)
        for name in ("e2", "e3", "e2"):
            c.stop(name)
            c.start(name)
            began = time.time()
            if not until(serves, 45):
                return False, "45 s after the crash of %s, a read gets %s %s" % (name, *c.get("e1", "/v1/restaurants/8/counters")[:2])
            say("the east serves %.1f s after the start of %s" % (time.time() - began, name))
            c.await_ready([name])
            time.sleep(2)

        if not control:
            c.start("e4")
        c.await_ready()
        return writers.verdict("e1")


main(body)
