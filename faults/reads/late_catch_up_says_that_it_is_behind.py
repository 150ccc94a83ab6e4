"""Every answer that lacks an old post has `Feedshift-Behind`, also when a catch-up takes longer than the promised 10 s.

The link is cut for 100 s while the east takes follows and a post each half second. After the heal, the west's list node runs for only a
part of the time, to make the catch-up late. Both western gateways are asked for the posts throughout. This guards a promise, and shows no bug.
"""

import collections
import itertools
import json
import os
import signal
import threading
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from move_lib import broken, main, say

CUT_SECONDS = 100
STARVED_SECONDS = 20
AUTHOR = 999


def run():
    with Cluster(launcher(), "--memory-gb", "9", "--shards", "4") as c:
        c.save([checkin(1 + i % 200, i) for i in range(4000)])
        saved, answers, writing, asking = [], [], threading.Event(), threading.Event()
        writing.set(), asking.set()
        starts = itertools.count(0, 100)

        def follow():
            while writing.is_set():
                first = next(starts)
                events = ({"id": i, "actor": 1000 + i // 20, "time": T0, "type": "follow", "user": 1 + i % 200} for i in range(first, first + 100))
                c.post("\n".join(map(json.dumps, events)).encode(), "east-gateway-2")

        def post():
            while asking.is_set():
                if c.post([checkin(AUTHOR, len(saved))])[0] == 200:
                    saved.append(time.time())
                time.sleep(0.5)

        def ask(gateway):
            while asking.is_set():
                asked = time.time()
                due = [i for i, at in enumerate(saved) if asked - at > 3]
                if due:
                    status, _, headers = c.get("/v1/users/%d/posts/%d" % (AUTHOR, due[-1]), gateway)
                    answers.append((asked, status, headers.get("Feedshift-Behind")))
                time.sleep(0.02)

        threads = [threading.Thread(target=work, daemon=True) for work in (follow, follow, follow, post)]
        threads += [threading.Thread(target=ask, args=(gateway,), daemon=True) for gateway in c.names("west", "gateway")]
        c.run("local", "partition")
        [t.start() for t in threads]
        time.sleep(CUT_SECONDS)
        writing.clear()
        c.run("local", "heal")
        healed = time.time()
        pid = c.node(c.names("west", "list")[0])["pid"]
        while time.time() < healed + STARVED_SECONDS:
            try:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.2)
            finally:
                os.kill(pid, signal.SIGCONT)
            time.sleep(0.02)
        has_caught_up = until(lambda: answers[-1][1:] == (200, None), 120)
        asking.clear()
        [t.join() for t in threads]
    late = [answer for answer in answers if answer[0] > healed + 10]
    say("over 10 s after the heal, by status and header:", dict(collections.Counter((status, bool(header)) for _, status, header in late)))
    missed = [header for _, status, header in answers if status == 404]
    if not has_caught_up or not missed:
        broken("the west must fall behind, and catch up")
    verdict(all(missed), "%d of %d answers that lacked a post over 3 s old had no Feedshift-Behind" % (missed.count(None), len(missed)))


main(run)
