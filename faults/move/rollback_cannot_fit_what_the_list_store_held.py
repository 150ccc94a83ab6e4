"""A list store that is under a fifth full is moved and finished. With no event since, `rollback` waits for ever with `memory is short`.
Live steps had stored references for an import of popular authors' posts. A replay writes every entry, and a copy that does not serve may not use references.

The list node has a `heap_mb` of 150, to need less data. Control: the authors have 500 followers, not 8,000.
"""

import os
import time

from fs import T0, checkin, until
from proof_lib import CONTROL, Linked, command, edit, fullness, load, main, must, reach, say, shards, summary

AUTHORS, POSTS, READERS = 4, 256, 500 if CONTROL else 8000


def body(bin):
    with Linked(bin, "--memory-gb", "4.5") as c:
        edit(c, lambda f: [n.update(heap_mb=150) for n in f["nodes"] if n["name"] == "east-list-1"])
        c.stop("east-list-1")
        c.start("east-list-1")
        load(c, AUTHORS * READERS, lambda i: {"id": i, "actor": 1000 + i // AUTHORS, "time": T0, "type": "follow", "user": 1 + i % AUTHORS})
        load(c, AUTHORS * POSTS, lambda i: checkin(1 + i % AUTHORS, i, time=T0 + i * 3600000))
        time.sleep(4)
        before = fullness(c)
        say("the list store is %d%% full" % before, must(c, "migrate", "plan", "--dc", "east").stdout)
        command(c, "start", throttle=False)
        reach(c, "moved")
        rows = os.path.join(c.node("east-row-1")["data_dir"], "rows")
        say("east-row-1 has %d MiB of row files" % (sum(os.path.getsize(os.path.join(d, f)) for d, _, fs in os.walk(rows) for f in fs) >> 20))
        command(c, "finish")
        reach(c, "finished")
        command(c, "rollback")
        back = until(lambda: all(s["state"] == "idle" for s in shards(c)), 30)
        return back, "the list store was %d%% full; after the rollback: %s" % (before, summary(c))


main(body)
