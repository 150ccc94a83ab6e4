"""While the stores trail by about a second, a watcher with a `viewer` gets changes over a second after plain reads have shown them.

Promise (docs/streams.md): a watcher gets "another [event] within a second of any change". The viewer here never writes.
Trigger: twelve callers send batches of 20 posts by authors with 300 followers, as fast as they are taken, for 25 s, on busy cores. Flow control then
keeps the stores 0.5 to 2 s behind. Another user likes a post 10 times a second. The clock starts only when a plain read has shown the like.
Control: the same load, and watchers without a `viewer`.
"""

import bisect
import http.client
import itertools
import json
import os
import subprocess
import sys
import threading
import time

from fs import Cluster, checkin, launcher, ndjson, until
from loss_lib import CONTROL, EAST, SMALL, need, run, say

COUNTERS, SECONDS, ids = "/v1/counters?posts=1:1", 25, itertools.count(10)


def main():
    with Cluster(launcher(), *SMALL, "--list-copies", "1") as c:
        for author in range(100, 110):
            c.save([dict(id=author, actor=author * 10000 + i, time=10**12, type="follow", user=author) for i in range(300)])
        address, token, over = c.address(EAST), {"Authorization": "Bearer " + c.file["app_token"]}, threading.Event()
        shown, watched, lags = [], [[] for _ in range(4)], []

        def repeat(step, pause):
            conn = http.client.HTTPConnection(*address, timeout=15)

            def call(method, path, events=None):
                conn.request(method, path, events and ndjson(events), dict(token, **{"Content-Type": "application/x-ndjson"} if events else {}))
                answer = conn.getresponse()
                return answer.status, json.loads(answer.read())

            while not over.wait(pause):
                step(call)

        def like(call):
            call("POST", "/v1/events", [dict(id=next(ids), actor=2, time=10**12, type="like", post=dict(author=1, id=1))])

        def poll(call):
            status, body = call("GET", COUNTERS)
            if status == 200:
                shown.append((time.time(), body["posts"]["1:1"]["likes"]))

        def post(call):
            call("POST", "/v1/events", [checkin(100 + i % 10, next(ids), time=int(time.time() * 1000), text="x" * 100) for i in range(20)])

        def watch(events, viewer):
            while not over.is_set():
                conn = http.client.HTTPConnection(*address, timeout=20)
                conn.request("GET", COUNTERS + ("" if CONTROL else "&viewer=%d" % viewer), None, dict(token, Accept="text/event-stream"))
                for line in conn.getresponse():
                    if line.startswith(b"data: "):
                        events.append((time.time(), json.loads(line[6:])["posts"]["1:1"]["likes"]))
                    if over.is_set():
                        return

        def begin(f, *args):
            threading.Thread(target=f, args=args, daemon=True).start()

        begin(repeat, like, 0.1), begin(repeat, poll, 0.03)
        [begin(watch, events, 50 + i) for i, events in enumerate(watched)]
        need(until(lambda: all(len(events) > 25 for events in watched), 40), "the watchers get no events")
        [begin(repeat, post, 0) for _ in range(12)]
        hog = "import time\nend = time.time() + %d\nwhile time.time() < end: pass" % SECONDS
        hogs = [subprocess.Popen([sys.executable, "-c", hog]) for _ in range(3 * len(os.sched_getaffinity(0)))]
        t0 = time.time()
        while time.time() < t0 + SECONDS:
            status, body, _ = c.get("/v1/admin/migration")
            lags += [body["lag_ms"]] if status == 200 else []
            time.sleep(0.5)
        over.set()
        [p.wait() for p in hogs]
        say("the stores' lag: median %d ms, highest %d" % (sorted(lags)[len(lags) // 2], max(lags)))
        need(sorted(lags)[len(lags) * 3 // 4] > 500, "the stores did not trail")
        waits = []
        for events in watched:
            for (at, likes), (then, _) in zip(events, events[1:]):
                i = bisect.bisect_right([n for _, n in shown], likes)  # the first plain read that had more
                waits += [then - max(at, shown[i][0])] if at > t0 and i < len(shown) else []
        need(len(waits) > 10, "too few events")
        late = sum(wait > 1 for wait in waits)
        # A few events may be late since the watcher's own read is slow on busy cores.
        return late <= len(waits) // 20, "%d of %d events came over a second after a plain read had shown a change; median %.2f s, worst %.2f s" % (
            late,
            len(waits),
            sorted(waits)[len(waits) // 2],
            max(waits),
        )


run(main)
