"""`migrate plan` foretells a row disk's peak that is a small part of what the move then writes. The check before `start` uses the same figure.
Live steps had stored references for an import of popular authors' posts, so the list copies are small; a replay writes every entry.

Control: the same posts come before the follows, so the list copies hold entries too.
"""

import os
import re
import time

from fs import T0, checkin
from proof_lib import CONTROL, Linked, command, load, main, must, need, reach, say

AUTHORS, POSTS, READERS = (4, 128, 8000)


def body(bin):
    with Linked(bin, "--memory-gb", "4.5") as c:
        follows = lambda: load(c, AUTHORS * READERS, lambda i: {"id": i, "actor": 1000 + i // AUTHORS, "time": T0, "type": "follow", "user": 1 + i % AUTHORS})
        posts = lambda: load(c, AUTHORS * POSTS, lambda i: checkin(1 + i % AUTHORS, i, time=T0 + i * 3600000))
        for step in (posts, follows) if CONTROL else (follows, posts):
            step()
            time.sleep(2)
        plan = must(c, "migrate", "plan", "--dc", "east").stdout
        say(plan)
        foretold = int(need(re.search(r"row disk peaks at ([\d,]+)", plan), "no figure")[1].replace(",", ""))
        command(c, "start")
        reach(c, "moved")
        rows = os.path.join(c.node("east-row-1")["data_dir"], "rows")
        took = sum(os.path.getsize(os.path.join(d, f)) for d, _, files in os.walk(rows) for f in files) >> 20
        return took <= 2 * foretold + 5, "the plan said a peak of %d MiB; east-row-1 has %d MiB of row files" % (foretold, took)


main(body)
