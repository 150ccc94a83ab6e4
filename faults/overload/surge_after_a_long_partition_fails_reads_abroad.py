"""After a partition of over a minute, a surge of batches is not held with the link up, and the other side refuses reads for as long as it lasts.

The partition is idle until 300 callers begin, a few seconds before the heal. A gateway forgets a long partition only after 5 s without a
cutback, and until then takes any batch after 1 s, so the surge itself keeps that state. control: the partition lasts 10 s.
"""

import itertools
import json
import threading
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, command, failures, main, reach, say, tally
from stores_lib import load


def run():
    with Cluster(launcher(), "--memory-gb", "9", "--shards", "4") as c:
        load(c, 4000, lambda i: json.dumps(checkin(1 + i % 200, i)))
        for action, state in ("start", "moved"), ("finish", "finished"):
            for dc in "east", "west":
                command(c, action, dc)
            for dc in "east", "west":
                reach(c, state, dc=dc)
        users = Traffic(c, write_gap=0.1, read_gap=0.1, gateway="west-gateway-1")
        time.sleep(5)
        c.run("local", "partition")
        time.sleep(10 if CONTROL else 63)
        starts, began = itertools.count(0, 100), time.time()

        def caller():
            while time.time() < began + 50:
                first = next(starts)
                body = "\n".join(
                    '{"id":%d,"actor":%d,"time":%d,"type":"follow","user":%d}' % (i, 1000 + i // 20, T0, 1 + i % 200) for i in range(first, first + 100)
                ).encode()
                until(lambda: c.post(body, "east-gateway-2", timeout=30)[0] == 200 or time.time() > began + 50, 60)

        threads = [threading.Thread(target=caller) for _ in range(300)]
        [t.start() for t in threads]
        time.sleep(2)
        c.run("local", "heal")
        healed = time.time()
        for _ in range(9):
            since = time.time()
            time.sleep(5)
            say("the west's reads:", tally(users.reads, since))
        [t.join() for t in threads]
        users.stop()
    stale = [r for r in failures(users.reads, healed + 11) if "3 seconds ago" in r[3]]
    outage = stale[-1][0] + stale[-1][1] - stale[0][0] if stale else 0
    verdict(not stale, "the east took about %d follows; from 11 s after the heal the west refused reads as stale for %.0f s" % (next(starts), outage))


main(run)
