"""After the cutover, a verification waits for ever for a row node that reports but cannot catch up (its disk refuses writes).
Another node's rebuilt copies therefore stay barred, `finish` never ends, and `blocked` is false. When the third node then stops,
every read gets 503, although the rebuilt copies and the list copies are current.

The disk fault is a file size limit of 0 on that process. Control: that node is dead instead, and the rebuilt copies pass in seconds.
"""

import resource
import shutil
import time

from fs import until
from proof_lib import CONTROL, Linked, bulk, command, main, need, reach, say, shards, statuses, summary


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        command(c, "start")
        reach(c, "moved")
        if CONTROL:
            c.stop("east-row-1")
        else:
            resource.prlimit(c.node("east-row-1")["pid"], resource.RLIMIT_FSIZE, (0, 0))
        bulk(c, 60)
        need(until(lambda: all("east-row-1" not in s["live"] for s in shards(c)), 20), "the node keeps up")
        c.stop("east-row-2")
        shutil.rmtree(c.node("east-row-2")["data_dir"])
        say("local start:", c.start("east-row-2").stdout.strip())
        command(c, "finish")
        passed = until(lambda: all("east-row-2" in s["live"] for s in shards(c)), 30)
        saw = summary(c)
        c.stop("east-row-3")
        time.sleep(4)
        return passed, "%s; reads once east-row-3 is down too: %s" % (saw, statuses(c, 8))


main(body)
