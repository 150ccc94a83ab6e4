"""The events that a refill carries over enter both data centers in one cut, past flow control, which stalls the survivor.

The link is cut, and the west takes ordinary posts of authors with followers. It then loses control's disks, and is refilled, with its logs kept.
One user writes to the east and reads from it all the while.
Right: "The east serves and takes writes throughout" (runbook, P138). A read's 503 for a slow catch-up is a known issue, and is not counted.

control: the west loses nothing, and the same events reach the east when the link returns.
"""

import collections
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from fs import T0, Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, WEST, detail, folder, need, run, say, start

AUTHORS, FOLLOWERS, SECONDS, WRITERS, BATCH = 500, 200, 60, 8, 50


def main() -> tuple[bool, str]:
    with Cluster(launcher(), "--shards", "4", "--memory-gb", "8") as c:
        c.save(
            [
                {"id": a, "actor": 10000 + (a * 37 + f * 101) % 20000, "time": T0, "type": "follow", "user": a}
                for a in range(1, AUTHORS + 1)
                for f in range(FOLLOWERS)
            ]
        )
        need(c.run("migrate", "start", "--wait").returncode == 0, "no move")
        need(c.run("migrate", "finish", "--wait").returncode == 0, "no finish")
        time.sleep(3)
        c.run("local", "partition")
        end = time.time() + SECONDS

        def write(writer: int) -> int:
            sent = 0
            while time.time() < end:
                c.save([checkin(1 + i % AUTHORS, i * WRITERS + writer) for i in range(sent, sent + BATCH)], WEST)
                sent += BATCH
            return sent

        with ThreadPoolExecutor(WRITERS) as pool:
            posts = sum(pool.map(write, range(WRITERS)))
        say("the west has saved", posts, "posts")

        # Each side gets half of the cores, so that the west's rebuild takes nothing from the east.
        cores = sorted(os.sched_getaffinity(0))
        halves = {"east": cores[: len(cores) // 2], "west": cores[len(cores) // 2 :]}
        for dc, half in halves.items():
            for name in c.names(dc):
                subprocess.run(["taskset", "-acp", ",".join(map(str, half)), str(c.node(name)["pid"])], capture_output=True)
        os.sched_setaffinity(0, halves["west"])

        failed: dict[str, list[float]] = collections.defaultdict(list)
        over = threading.Event()

        def use(kind: str) -> None:
            id = 0
            while not over.wait(0.1):
                id, began = id + 1, time.time()
                answer = c.post([checkin(999, id, 8)], EAST) if kind == "write" else c.get("/v1/restaurants/8/feed?limit=1", EAST)
                if answer[0] != 200 and "3 seconds ago" not in detail(answer):
                    failed[kind].append(began)
                if answer[0] != 200:
                    say(kind, detail(answer)[:150], "after %.1f s" % (time.time() - began))

        users = [threading.Thread(target=use, args=(kind,), daemon=True) for kind in ("write", "read")]
        for user in users:
            user.start()
        if not CONTROL:
            names = c.names("west", "control")
            c.kill(*names)
            for name in names:
                shutil.rmtree(os.path.join(folder(c, name), "control"))
            start(c, names)
        c.run("local", "heal")
        if not CONTROL:
            r = c.run("refill", "--dc", "west", timeout=400)
            need(r.returncode == 0, r.stderr[-500:])
            say("refilled")
        need(until(lambda: c.checkins(7, EAST) == posts, 200), "the east lacks events")
        say("the east has them all")
        time.sleep(2)
        over.set()
        for user in users:
            user.join()
        return not failed, "failed calls in the east: %s" % {kind: "%d over %.0f s" % (len(times), times[-1] - times[0]) for kind, times in failed.items()}


run(main)
