"""An import during a partition of over a minute takes the other data center's reads down once the link is back.

In the partition's first minute an import is slowed, so that the other side can catch up. After that it runs at full pace, although the
other side gets only 9 s for each minute apart, and answers every read with 503 after that. Here the link is cut for 95 s, and the east
imports follows in the last 35. With `control` the same import runs with the link up.
"""

import itertools
import json
import threading
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, command, failures, main, reach, say, tally
from stores_lib import load

WEST = "west-gateway-1"


def run():
    with Cluster(launcher(), "--memory-gb", "9", "--shards", "4") as c:
        load(c, 4000, lambda i: json.dumps(checkin(1 + i % 200, i)))
        for action, state in ("start", "moved"), ("finish", "finished"):
            for dc in "east", "west":
                command(c, action, dc)
            for dc in "east", "west":
                reach(c, state, dc=dc)
        users = Traffic(c, write_gap=0.1, read_gap=0.1, gateway=WEST)
        if not CONTROL:
            c.run("local", "partition")
            time.sleep(60)
        starts, began = itertools.count(0, 3000), time.time()

        def importer():
            while time.time() < began + 35:
                first = next(starts)
                body = "\n".join(
                    '{"id":%d,"actor":%d,"time":%d,"type":"follow","user":%d}' % (i, 1000 + i // 20, T0, 1 + i % 200) for i in range(first, first + 3000)
                ).encode()
                until(lambda: c.post(body, "east-gateway-2", timeout=30)[0] == 200, 60)

        threads = [threading.Thread(target=importer) for _ in range(3)]
        [t.start() for t in threads], [t.join() for t in threads]
        say("the east has imported %d follows; the west's reads so far: %s" % (next(starts), tally(users.reads, began)))
        c.run("local", "heal")
        healed = time.time()

        def is_fresh():
            code, _, headers = c.get("/v1/restaurants/7/counters", WEST)
            return code == 200 and not headers.get("Feedshift-Behind")

        until(is_fresh, 120, 1)
        took = time.time() - healed
        users.stop()
    stale = [r for r in failures(users.reads, began) if "3 seconds ago" in r[3]]
    outage = stale[-1][0] + stale[-1][1] - stale[0][0] if stale else 0
    verdict(outage < 5, "the west caught up in %.0f s, and refused reads as stale for %.0f s; its reads: %s" % (took, outage, tally(users.reads, began)))


main(run)
