"""A row node that is paused during an import of follows ends with OutOfMemoryError when it goes on.

It catches up in one live step. The step's runs are guessed to be small, since the guess counts no entries for follows,
so all 16 are built on the heap, where they take about 280 MB.

With `control` the node is not paused.
"""

import json
import os
import signal
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from stores_lib import dead, is_control, load, migrate, run, say, states

AUTHORS, POSTS, READERS = 20, 200, 5000


def main():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        load(c, AUTHORS * POSTS, lambda i: json.dumps(checkin(1 + i % AUTHORS, i)))
        for command, state in (("start", "moved"), ("finish", "finished")):
            for dc in ("east", "west"):
                migrate(c, command, dc=dc)
            if not until(lambda: states(c) == states(c, "west") == [state], 120):
                raise RuntimeError("the move did not end")
        pid = c.node("east-row-1")["pid"]
        began = time.time()
        if not is_control():
            os.kill(pid, signal.SIGSTOP)
        load(c, AUTHORS * READERS, lambda i: '{"id":%d,"actor":%d,"time":%d,"type":"follow","user":%d}' % (i, 1000 + i // AUTHORS, T0, 1 + i % AUTHORS))
        os.kill(pid, signal.SIGCONT)
        say("the import took %.0f s" % (time.time() - began))
        ended = until(lambda: dead(c), 40)
        verdict(not ended, "nodes that ended: %s; with OutOfMemoryError: %d" % (ended, sum("OutOfMemoryError" in c.log(n) for n in ended)))


run(main)
