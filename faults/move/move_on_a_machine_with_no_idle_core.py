"""Another program keeps every core busy through a move under traffic, so the row nodes' idle threads get almost nothing.

Right: their work goes on with a share of the busy cores, and the move ends. Control: the machine has idle cores.
"""

import os
import subprocess
import sys
import threading
import time

from fs import Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, broken, command, main, shards, text

POSTS = 3000
SPINNER = "import os, sys\nos.sched_setaffinity(0, [int(sys.argv[1])])\nwhile True: pass"


def run():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        posts = [checkin(1 + i % 200, i, i % 50, text=text(10000)) for i in range(1, POSTS + 1)]
        for at in range(0, POSTS, 50):
            c.save(posts[at : at + 50])
        time.sleep(55)  # or the list store's growth would hurry the move, which then uses no idle thread
        over = threading.Event()

        def read():
            while not over.wait(0.05):
                c.get("/v1/restaurants/7/counters")
                c.get("/v1/users/1/feed")

        cores = [] if CONTROL else os.sched_getaffinity(0)
        spinners = [subprocess.Popen([sys.executable, "-c", SPINNER, str(core)]) for core in cores]
        try:
            threading.Thread(target=read, daemon=True).start()
            time.sleep(2)
            began = time.time()
            command(c, "start")
            moved = until(lambda: all(shard["state"] == "moved" for shard in shards(c)), 240, 1)
        finally:
            over.set()
            for spinner in spinners:
                spinner.kill()
        starved = [name for name in c.names("east", "row") if "no idle core" in c.log(name)]
        if moved and not CONTROL and not starved:
            broken("no idle thread was starved")
        verdict(
            moved,
            "the move %s after %.0f s, and %d row nodes gave their idle threads up"
            % ("ended" if moved else "had not ended", time.time() - began, len(starved)),
        )


main(run)
