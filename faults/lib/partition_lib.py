"""The east takes requests of follows, which count as live, as fast as it can for 55 s, apart from the west or connected to it."""

import itertools
import json
import threading
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, command, failures, reach, say, tally
from stores_lib import load

WEST = "west-gateway-1"


def flood_in_a_partition(callers, follows=100):
    flood(callers, follows, is_parted=not CONTROL)


def flood(callers, follows=100, *, is_parted):
    with Cluster(launcher(), "--memory-gb", "9", "--shards", "4") as c:
        load(c, 4000, lambda i: json.dumps(checkin(1 + i % 200, i)))
        for action, state in ("start", "moved"), ("finish", "finished"):
            for dc in "east", "west":
                command(c, action, dc)
            for dc in "east", "west":
                reach(c, state, dc=dc)
        users = Traffic(c, write_gap=0.1, read_gap=0.1, gateway=WEST)
        if is_parted:
            c.run("local", "partition")
        starts, began = itertools.count(0, follows), time.time()

        def importer():
            while time.time() < began + 55:
                first = next(starts)
                body = "\n".join(
                    '{"id":%d,"actor":%d,"time":%d,"type":"follow","user":%d}' % (i, 1000 + i // 20, T0, 1 + i % 200) for i in range(first, first + follows)
                ).encode()
                until(lambda: c.post(body, "east-gateway-2", timeout=30)[0] == 200, 60)

        threads = [threading.Thread(target=importer) for _ in range(callers)]
        [t.start() for t in threads], [t.join() for t in threads]
        say("the east has saved %d follows; the west's reads so far: %s" % (next(starts), tally(users.reads, began)))
        c.run("local", "heal")
        healed = time.time()

        def is_fresh():
            code, _, headers = c.get("/v1/restaurants/7/counters", WEST)
            return code == 200 and not headers.get("Feedshift-Behind")

        until(is_fresh, 180, 0.1)
        took = time.time() - healed
        users.stop()
    # Live writes above the peak have no 10 s. Their catch-up must gain half a second each second.
    limit = 2 * (healed - began) if is_parted else 10
    failed = failures(users.reads, began) + failures(users.writes, began)
    stale = [r for r in failures(users.reads, began) if "3 seconds ago" in r[3]]
    outage = stale[-1][0] + stale[-1][1] - stale[0][0] if stale else 0
    verdict(
        took <= limit and not failed,
        "the west caught up in %.0f s, and refused reads as stale for %.0f s; its reads: %s; its writes: %s"
        % (took, outage, tally(users.reads, began), tally(users.writes, began)),
    )
