"""A rollback after `finish` cannot leave a row store whose disks hang on reads: it waits without limit for a row digest.

The row copies stay live, since applying cuts reads no file, so Handover.hasWitness holds. The list copy is rebuilt and live, and never
gets the reads. A second `rollback` does not help. Release 0.5.0 rolls back. With `control`, the disks are sound.
"""

import glob
import os
import time

from fs import until
from log_lib import Disks
from proof_lib import CONTROL, Deployed, bulk, command, main, reach, say, shards, statuses, summary


def body(bin):
    c = Deployed(bin, ["gateway", "list"] + ["log,control"] * 3 + ["row"] * 3, "--shards", "2")
    disks = Disks(c)
    os.environ.update(disks.env)
    with c:
        bulk(c, 40)
        command(c, "start")
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        for path in glob.glob(c.dir + "/data/east-row-*/rows/shard-*/*.rows"):  # as when the data is larger than memory
            with open(path, "rb") as f:
                os.fsync(f.fileno())
                os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if not CONTROL:
            disks.set("r", "/rows/shard-", errno=0, delay_ms=600000)
        command(c, "rollback")
        began = time.time()
        while not until(lambda: all(s["state"] == "idle" for s in shards(c)), 20) and time.time() - began < 75:
            say(summary(c), statuses(c, 6))
            command(c, "rollback")
        return all(s["state"] == "idle" for s in shards(c)), "after %.0f s: %s" % (time.time() - began, summary(c))


main(body)
