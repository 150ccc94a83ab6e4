"""The west loses its control nodes, and goes on saving writes, which the east mirrors. Then the rest of the west dies, and is abandoned with `--show-rest`.
The east has those events on its disks, but never shows them, and `export` leaves them out and exits with 0. A refill from empty disks proves that it had them.

Right: the east "lacks only the events that had not been mirrored". Control: the west's control nodes die with the others.
"""

import json
import time

from fs import checkin, until
from loss_lib import delete
from operator_lib import main, say
from sides_lib import APART, EAST, ROW, Sides, brief, need, posts, put_back, start_all, write

SAVED = list(range(2, 12))


def body(bin, control):
    with Sides(bin, EAST + APART, *ROW) as c:
        west = c.names("west")
        write(c, "w1", [checkin(5, 1)])
        need(until(lambda: posts(c, "e1", 5)[1] == [1], 20), "the east lacks the first post")
        if not control:
            c.stop(*c.names("west", "control"))
        write(c, "w1", [checkin(5, id) for id in SAVED] + [delete(5, 20, 1)])
        time.sleep(4)
        c.stop(*west)
        c.must("abandon", "--dc", "west", "--show-rest")
        is_shown = until(lambda: posts(c, "e1", 5)[1] == SAVED, 10)
        export = c.run("export", "--dc", "east")
        exported = sum("actor" in json.loads(line) for line in export.stdout.splitlines())
        saw = "the saved posts are %s; the east gives %s, and its export exits with %d and has %d of 12 events" % (
            SAVED,
            brief(posts(c, "e1", 5)),
            export.returncode,
            exported,
        )
        if not is_shown:
            put_back(c, west)
            start_all(c, west)
            c.must("refill", "--dc", "west", timeout=200)
            need(until(lambda: posts(c, "e1", 5)[1] == SAVED, 20), "the events had not been mirrored")
            say("after a refill from empty disks, the east shows them all")
        return bool(is_shown) and exported == 12, saw


main(body)
