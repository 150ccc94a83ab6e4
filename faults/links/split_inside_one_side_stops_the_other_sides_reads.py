"""The west's two racks lose the link between them. One has control's majority, the other a log partition's, and each has a gateway that
takes writes. The east has no fault and reaches both, so it must go on serving, with Feedshift-Behind for the events that it cannot get.
The control has the same split, but nobody writes in control's rack, so the west makes no cuts at all."""

import time

from core_lib import Writers, failed, watch_reads
from operator_lib import SetUp, main, say
from quorum_lib import Rig

HOSTS = ["e1 east 1 gateway,log,control,row", "e2 east 1 log,control,row", "e3 east 1 log,control,row"]
HOSTS += ["w1 west 1 gateway,log,control,row", "w2 west 1 log,control,row", "w3 west 1 log,control,row", "w4 west 1 gateway,log"]


def body(bin, control):
    with Rig(bin, HOSTS, "--shards", "2", "--partitions", "4", "--store", "row") as c:
        with Writers(c, "w1", [] if control else range(1, 13)) as near, Writers(c, "w4", range(21, 33)) as far:
            time.sleep(4)
            if failed(watch_reads(c, "e1", 2)[0]):
                raise SetUp("the east fails reads before the split")
            c.cut(["w1", "w2"], ["w3", "w4"])
            time.sleep(8)
            near.answers.clear()
            far.answers.clear()
            seen, _, why = watch_reads(c, "e1", 20)
            ready = c.get("e1", "/readyz")[0]
            say("writes at w1", dict(near.answers), "and at w4", dict(far.answers))
            if not far.answers[200] or not (control or near.answers[200]):
                raise SetUp("a rack saved nothing during the split")
            c.heal()
        return not failed(seen), "from 8 to 28 s into a split inside the west, the east's reads got %s and its /readyz %d %s" % (seen, ready, why)


main(body)
