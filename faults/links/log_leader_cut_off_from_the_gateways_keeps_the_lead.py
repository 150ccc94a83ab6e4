"""One log node that no gateway can reach stops the writes of the partitions that it leads, for as long as that lasts.

Promise (docs/guarantees.md, The faults they survive): one log node that is cut off costs "a pause while a leader is replaced. Writes are to resume
within 1.5 s", and gets no write a 503. The two other replicas are sound, and every gateway reaches them.
Trigger: for 25 s, packets between one log leader and its data center's two gateways are dropped, as by a wrong firewall rule or route.
Control: that node is cut off from ALL nodes for as long, which is the larger fault.
"""

import itertools
import shutil
import tempfile
import threading
import time

from fs import checkin, launcher, until
from loss_lib import CONTROL, need, run, say
from shapes_lib import ROWS, Cluster, isolate

SHAPE, SECONDS = (["gateway"] * 2 + ["log,control,row"] * 3, ROWS, "--shards 4 --partitions 3 --store row"), 25


def main():
    top = tempfile.mkdtemp(prefix="fsbug-")
    c, calls, over, ids = Cluster(launcher(), top + "/c", SHAPE), [], threading.Event(), itertools.count(1)
    try:
        c.up()
        gateways = c.names("east", "gateway")

        def write(actor):
            while not over.wait(0.2):
                t0 = time.time()
                status, text, _ = c.call(gateways[actor % 2], "POST", "/v1/events", checkin(actor, next(ids)), 10)
                calls.append((t0, time.time() - t0, status, text, actor))

        writers = [threading.Thread(target=write, args=(actor,), daemon=True) for actor in range(1, 25)]
        [t.start() for t in writers]
        time.sleep(8)
        need(all(call[2] == 200 for call in calls[-100:]), "writes fail before the fault")
        leader = need(until(lambda: c.leaders("east").get(0), 10), "partition 0 has no leader")
        c.block("cut", [pair for other in (c.nodes if CONTROL else gateways) if other != leader for pair in ((leader, other), (other, leader))])
        began = time.time()
        time.sleep(SECONDS)
        say("/readyz gives %s, and /readyz/writes %s" % tuple([c.call(g, "GET", path)[0] for g in gateways] for path in ("/readyz", "/readyz/writes")))
        c.firewall("cut")
        ended = time.time()
        over.set()
        [t.join() for t in writers]
        during = [call for call in calls if began < call[0] < ended]
        bad = [call for call in during if call[2] != 200 or call[1] > 3]
        need(len(during) > 50, "too few writes")
        return not bad, "%d of %d writes failed or took over 3 s, of %d of the 24 users%s" % (
            len(bad),
            len(during),
            len({call[4] for call in bad}),
            ("; the last was sent %.0f s into the cut; the first got %d %s" % (max(bad)[0] - began, *min(bad)[2:4]) if bad else ""),
        )
    finally:
        over.set()
        c.down()
        shutil.rmtree(top, ignore_errors=True)


isolate()
run(main)
