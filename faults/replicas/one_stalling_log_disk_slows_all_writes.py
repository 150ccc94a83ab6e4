"""One log node's disk stalls for 300 ms at one sync in fifty, and is quick in between.

Nearly every write waits for every leader, so the whole data center feels that node while it leads. Right: it gives up
the lead within seconds, does not get it back while the stalls go on, and every write counts. With `control` the disk
is sound. It needs a C compiler for diskfault.c.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from fs import Cluster, checkin, launcher, until
from log_lib import CONTROL, Disks
from loss_lib import EAST, SMALL, need, run

WRITES_PER_SECOND = 50
EVENTS_IN_A_WRITE = 12
SECONDS_TO_LEAVE = 10
SECONDS_COUNTED = 30


def main():
    c = Cluster(launcher(), *SMALL, "--partitions", "3")
    disks = Disks(c)
    with c:
        node = c.names("east", "log")[0]

        def leads():
            metrics = str(c.get(f"/v1/admin/nodes/{node}/metrics", EAST)[1])
            return any(f'feedshift_log_leading{{partition="{partition}"}} 1' in metrics for partition in range(3))

        def write(number, due):
            ids = range(number * EVENTS_IN_A_WRITE, (number + 1) * EVENTS_IN_A_WRITE)
            while c.post([checkin(1 + id % 500, id) for id in ids], EAST)[0] != 200:
                time.sleep(0.05)
            return time.time() - due

        need(until(leads, 60), "the preferred leader does not lead")
        writes, seconds_led, start = [], 0, time.time()
        with ThreadPoolExecutor(64) as writers:
            for second in range(-SECONDS_TO_LEAVE, SECONDS_TO_LEAVE + SECONDS_COUNTED):
                if second == 0 and not CONTROL:
                    disks.set("s", f"/{node}/log-", errno=0, delay_ms=300, per_mille=20)
                seconds_led += second >= SECONDS_TO_LEAVE and leads()
                for _ in range(WRITES_PER_SECOND):
                    due = start + len(writes) / WRITES_PER_SECOND
                    time.sleep(max(0, due - time.time()))
                    writes.append(writers.submit(write, len(writes), due))
        waits = sorted(each.result() * 1000 for each in writes[-SECONDS_COUNTED * WRITES_PER_SECOND :])
        is_whole = until(lambda: c.checkins() == len(writes) * EVENTS_IN_A_WRITE, 20)
        saw = (
            f"it led for {seconds_led} of the last {SECONDS_COUNTED} s, in which writes had a p50 of {waits[len(waits) // 2]:.0f} ms"
            f" and a p99 of {waits[len(waits) * 99 // 100]:.0f}; all count: {is_whole}"
        )
        return (CONTROL or seconds_led == 0) and is_whole, saw


run(main)
