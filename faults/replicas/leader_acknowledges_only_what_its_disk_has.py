"""A log leader's syncs are slow, then fail, and then hang, while its followers' disks are sound.

The leader syncs beside its loop, so the followers' answers reach it first. Right: no write is acknowledged before the
leader's own sync ends, another node takes over when its syncs fail or hang, and every acknowledged event outlives a
kill of all log nodes. It needs a C compiler for diskfault.c.
"""

import itertools
import threading
import time

from fs import Cluster, checkin, launcher, until
from log_lib import Disks
from loss_lib import EAST, SMALL, need, run

SLOW_MS = 60
WRITERS = 4


def main():
    c = Cluster(launcher(), *SMALL, "--partitions", "1")
    disks = Disks(c)
    with c:
        nodes = c.names("east", "log")
        ids = itertools.count(1)
        saved, stop = [], threading.Event()

        def shows(node, line):
            return line in str(c.get(f"/v1/admin/nodes/{node}/metrics", EAST)[1])

        def leader():
            return next((node for node in nodes if shows(node, 'feedshift_log_leading{partition="0"} 1')), None)

        def write():
            """Sends each event until it is acknowledged, and notes when that began and ended."""
            while not stop.is_set():
                id, start = next(ids), time.time()
                while c.post([checkin(1 + id % 50, id)], EAST)[0] != 200:
                    time.sleep(0.05)
                saved.append((start, time.time()))

        def waits_while_syncs_of(node, **fault):
            disks.set("s", f"/{node}/log-0/raft/0", **fault)
            start = time.time()
            time.sleep(5)
            waits = [end - began for began, end in list(saved) if began > start]
            disks.set()
            need(until(lambda: all(shows(each, 'feedshift_raft_current{group="0"} 1') for each in nodes), 30), "a replica stays out")
            return waits

        need(until(lambda: leader() == nodes[0], 60), "the preferred leader does not lead")
        writers = [threading.Thread(target=write, daemon=True) for _ in range(WRITERS)]
        for writer in writers:
            writer.start()
        quickest = min(waits_while_syncs_of(nodes[0], errno=0, delay_ms=SLOW_MS))
        beside_failures = len(waits_while_syncs_of(leader()))
        beside_a_hang = len(waits_while_syncs_of(leader(), errno=0, delay_ms=8000))
        c.kill(*nodes)
        c.run("local", "up")
        stop.set()
        for writer in writers:
            writer.join(60)
        is_whole = until(lambda: c.checkins() == len(saved), 20)
        saw = (
            f"with syncs of {SLOW_MS} ms the quickest write took {quickest * 1000:.0f} ms; {beside_failures} were saved while syncs failed,"
            f" and {beside_a_hang} while one hung; all {len(saved)} count: {is_whole}"
        )
        return quickest * 1000 >= SLOW_MS and beside_failures > 0 and beside_a_hang > 0 and is_whole, saw


run(main)
