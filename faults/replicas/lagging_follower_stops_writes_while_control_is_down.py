"""While all control nodes are down, a log follower is paused for some seconds and falls behind. No log process restarts.

Promise (docs/guarantees.md, "While control or a replica is down"): a data center takes writes while its control is down. The one exception is a new
leader after a log replica has *restarted*.
With `control`, the follower is not paused.
"""

import signal
import time

from fs import until
from leaders_lib import Writers, edit, failures, leader, longest_gap
from operator_lib import main, say
from pairs_lib import need
from quorum_lib import Rig

LOG, CONTROL = ["a", "b", "c"], ["k1", "k2", "k3"]
LINES = ["g east 1 gateway,list"] + [n + " east 1 log" for n in LOG] + [n + " east 1 control,row" for n in CONTROL]
WATCHED = 60


def body(bin, is_control):
    with Rig(bin, LINES, "--partitions", "1", "--shards", "1") as c:
        small = Writers(c, "g", range(10, 14))
        time.sleep(3)
        pids = [c.procs[n].pid for n in LOG]
        c.stop(*CONTROL)
        time.sleep(8)
        need(not failures(small.answers), "writes failed before the trigger: %s" % failures(small.answers))

        follower = next(n for n in LOG if n != leader(c, LOG))
        large = Writers(c, "g", range(20, 24), lambda actor, ids: [edit(actor, next(ids), 30000) for _ in range(3)], pause=0.05)
        if not is_control:
            c.procs[follower].send_signal(signal.SIGSTOP)
        need(until(lambda: sum(a.status == 200 for a in large.answers) >= 450, 40), "40 MB were not saved")
        large.stop()
        c.procs[follower].send_signal(signal.SIGCONT)
        start = time.time()
        if not is_control:
            need(until(lambda: "fell behind" in c.log(follower), 10), "the follower did not fall behind")
        say("watching the writes")
        time.sleep(WATCHED)
        end = time.time()

        for name in CONTROL:
            c.start(name)
        c.await_ready()
        small.stop()
        need(pids == [c.procs[n].pid for n in LOG], "a log node restarted")
        seen = small.since(start, end)
        gap, failed = longest_gap(seen, start, end), failures(seen)
        return not failed and gap < 4, "in %d s without control, no write was saved for %.1f s; of %d writes these failed: %s" % (
            WATCHED,
            gap,
            len(seen),
            failed,
        )


main(body)
