"""If the reader of the list node's standard error stalls, the loss of one log node stops all reads of the data center.

The list node runs as `feedshift node`, with standard error on a pipe, as under a container runtime or a journal. The pipe fills, and nothing
happens until a log node is killed: the list node then blocks on one INFO line, on the thread that applies events.
Right: one log node down is no outage. With `control`, the pipe is drained.
"""

import fcntl
import os
import subprocess
import sys
import time

from fs import Cluster, checkin, launcher, until, verdict
from reports_lib import run_main


def main():
    bin, control = launcher(), "control" in sys.argv[2:]
    with Cluster(bin, "--memory-gb", "4.5") as c:
        c.kill("east-list-1")
        source, sink = os.pipe()
        os.set_blocking(source, False)
        node = subprocess.Popen([bin, "node", "--config", os.path.join(c.dir, "cluster.json"), "--name", "east-list-1"], stdout=sink, stderr=sink)
        ids = iter(range(1, 10**6))

        def drain():
            try:
                os.read(source, 1 << 20)
            except BlockingIOError:
                pass

        def shows_a_new_event(seconds, drains):
            id = next(ids)
            c.save([checkin(1, id)])
            return until(lambda: (drains and drain()) or c.checkins() == id, seconds)

        try:
            if not shows_a_new_event(90, True):
                raise RuntimeError("the list node did not come back")
            time.sleep(3)
            drain()
            os.write(sink, bytes(fcntl.fcntl(sink, fcntl.F_GETPIPE_SZ)))
            if not shows_a_new_event(20, control):
                raise RuntimeError("reads failed before the log node was killed")
            c.kill("east-log-3")
            time.sleep(3)
            right = shows_a_new_event(30, control)
            saw = "with one log node down, a read gives %s" % (c.get("/v1/restaurants/7/counters")[:2],)
            if not right:
                saw += " after 30 s; once the pipe is drained, reads %s" % ("return" if shows_a_new_event(30, True) else "still fail")
        finally:
            node.kill()
            node.wait()
    verdict(right, saw)


run_main(main)
