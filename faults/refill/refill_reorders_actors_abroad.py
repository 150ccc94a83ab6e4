"""After a refill, the survivor shows events in another order than their home showed them.

During a partition the west shows a bulk of likes and a check-in by user A, and only then is a check-in by user B sent, of another
partition. The west is refilled. A reader in the east asks for both counters in one snapshot, and sees B's check-in without A's.
With `control`, the link heals and nothing is refilled.
"""

import re
import shutil
import threading
import time

from fs import T0, Cluster, checkin, launcher, until
from loss_lib import CONTROL, SMALL, WEST, folder, need, run, start

BULK = 60_000


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "2") as c:

        def position():
            time.sleep(0.4)
            text = c.get("/v1/admin/nodes/west-log-1/metrics", WEST)[1]
            return next(line for line in text.splitlines() if re.match(r'feedshift_log_position.*(west.*"0"|"0".*west)', line))

        actors = {}  # one for each partition
        for actor in range(1, 30):
            before = position()
            c.save([checkin(actor, 1, restaurant=1)], WEST)
            actors[position() != before] = actor
            if len(actors) == 2:
                break
        a, b = actors[False], actors[True]
        c.run("local", "partition")
        c.save([{"id": id, "actor": a, "time": T0 + id, "type": "like", "post": {"author": 99, "id": id % 50}} for id in range(10, BULK)], WEST)
        for actor, restaurant in (a, 7), (b, 8):
            c.save([checkin(actor, 2, restaurant)], WEST)
            need(until(lambda: c.checkins(restaurant, WEST) == 1, 30), "the west does not show its event")

        seen, over = [], threading.Event()

        def watch():
            while not over.wait(0.01):
                status, body, _ = c.get("/v1/counters?restaurants=7,8")
                state = tuple(body["restaurants"][r]["checkins"] for r in "78") if status == 200 else None
                if state and state not in seen[-1:]:
                    seen.append(state)

        reader = threading.Thread(target=watch)
        reader.start()
        try:
            if not CONTROL:  # two disks are lost, and the third has everything
                logs = c.names("west", "log")
                c.kill(*logs)
                for name in logs[:2]:
                    shutil.rmtree(folder(c, name))
                start(c, logs)
            c.run("local", "heal")
            if not CONTROL:
                refill = c.run("refill", "--dc", "west")
                need(refill.returncode == 0, "refill fails: " + refill.stderr[-300:])
            need(until(lambda: seen[-1:] == [(1, 1)], 40), "the east does not show both: %s" % seen)
        finally:
            over.set()
            reader.join()
    return (0, 1) not in seen, "the west showed A's check-in before B's was sent; the east showed (A, B) as %s" % seen


run(main)
