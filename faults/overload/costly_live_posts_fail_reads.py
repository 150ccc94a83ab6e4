"""Live batches of posts by authors with many followers cost the stores far more than their number says, and other users' calls fail.

The east has 60 callers, who send as fast as they are answered. One user on each side writes and reads meanwhile.
Right: none of those calls fails (rule 7). With `control` there is one caller.
"""

import itertools
import threading
import time

from fs import T0, Cluster, checkin, launcher, verdict
from move_lib import CONTROL, Traffic, failures, main, tally

FIRST_AUTHOR, AUTHORS, FOLLOWERS, BATCH, SECONDS = 1000, 2000, 200, 100, 40


def run():
    with Cluster(launcher(), "--memory-gb", "9", "--shards", "4") as c:
        for step in "start", "finish":
            if c.run("migrate", step, "--wait").returncode:
                raise RuntimeError("the move did not end")
        authors = range(FIRST_AUTHOR, FIRST_AUTHOR + AUTHORS)
        c.save([{"id": a, "actor": 100000 + (a * 37 + f * 101) % 50000, "time": T0, "type": "follow", "user": a} for a in authors for f in range(FOLLOWERS)])
        time.sleep(5)
        users = [Traffic(c, write_gap=0.1, read_gap=0.1, first_id=n * 10**9, gateway=dc + "-gateway-1") for n, dc in enumerate(("east", "west"), 1)]
        starts, saved, began = itertools.count(0, BATCH), [], time.time()

        def caller():
            while time.time() < began + SECONDS:
                first = next(starts)
                batch = [checkin(authors[i % AUTHORS], i) for i in range(first, first + BATCH)]
                saved.append(BATCH * (c.post(batch, "east-gateway-2", timeout=30)[0] == 200))

        callers = [threading.Thread(target=caller) for _ in range(1 if CONTROL else 60)]
        [t.start() for t in callers], [t.join() for t in callers]
        time.sleep(3)
        [user.stop() for user in users]
    calls = [kind for user in users for kind in (user.reads, user.writes)]
    verdict(
        not any(failures(kind, began) for kind in calls),
        "%d posts were saved; the east's reads: %s; its writes: %s; the west's reads: %s; its writes: %s"
        % (sum(saved), *(tally(kind, began) for kind in calls)),
    )


main(run)
