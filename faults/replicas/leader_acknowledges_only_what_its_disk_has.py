"""A log leader's syncs are slow, then fail, and then hang, while its followers' disks are sound.

The leader syncs beside its loop, so the followers' answers reach it first. Right: no write is acknowledged before the
leader's own sync ends, another node takes over when its syncs fail or hang, and every acknowledged event outlives a
kill of all log nodes. It needs a C compiler for diskfault.c.
"""

import itertools
import threading
import time
from datetime import datetime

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

        def leads(node):
            return shows(node, 'feedshift_log_leading{partition="0"} 1')

        def hand_overs(node):
            """When the node has begun to hand the partition over, by its log."""
            lines = (line for line in c.log(node).splitlines() if "Raft group 0 " in line and "hands over" in line)
            return [datetime.fromisoformat(line.split()[0]).timestamp() for line in lines]

        def write():
            """Sends each event until it is acknowledged, and notes when that began and ended."""
            while not stop.is_set():
                id, start = next(ids), time.time()
                while c.post([checkin(1 + id % 50, id)], EAST)[0] != 200:
                    time.sleep(0.05)
                saved.append((start, time.time()))

        def waits_while_leaders_syncs(**fault):
            """Returns the times of the writes of five seconds, and of those that ended while that node still led."""
            need(until(lambda: any(map(leads, nodes)), 30), "no node leads")
            node = next(filter(leads, nodes), nodes[0])
            disks.set("s", f"/{node}/log-0/raft/0", **fault)
            start = led_until = time.time()
            while (now := time.time()) < start + 5 and leads(node):
                led_until = now
                time.sleep(0.1)
            time.sleep(max(0, start + 5 - time.time()))
            # Its metric may still say that it leads when its successor has already saved a write.
            led_until = next((at for at in hand_overs(node) if at > start), led_until)
            writes = [(end - began, end) for began, end in list(saved) if began > start]
            disks.set()
            need(until(lambda: all(shows(each, 'feedshift_raft_current{group="0"} 1') for each in nodes), 30), "a replica stays out")
            return [wait for wait, _ in writes], [wait for wait, end in writes if end < led_until]

        need(until(lambda: leads(nodes[0]), 60), "the preferred leader does not lead")
        writers = [threading.Thread(target=write, daemon=True) for _ in range(WRITERS)]
        for writer in writers:
            writer.start()
        _, slow = waits_while_leaders_syncs(errno=0, delay_ms=SLOW_MS)
        need(slow, "the slow leader saved no write")
        quickest = min(slow)
        beside_failures = len(waits_while_leaders_syncs()[0])
        beside_a_hang = len(waits_while_leaders_syncs(errno=0, delay_ms=8000)[0])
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
