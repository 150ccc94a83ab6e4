"""The list copy differs from the row copies, so `finish` waits. The list node goes down, and one row node's disk is replaced.
That node's automatic verification compares the row copies only with each other, which clears the mismatch. The waiting `finish`
frees the list copy, and the wrong row copies serve with a clean status. No operator asked for a verification.

The mismatch is real: a faulty link changes one text on its way to the row nodes, as in DashboardIT. Here the row node that is rebuilt
still has that link. With the argument `verify`, a `verify` takes the place of the new disk. Control: the list node stays up.
"""

import shutil
import sys
import time

from fs import until
from proof_lib import CONTROL, Link, Linked, any_wrong, command, main, need, say, shards, texts, with_wrong_row_copies


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        shard = with_wrong_row_copies(c, 42)
        command(c, "finish", shards=[shard])
        time.sleep(4)
        need(shards(c)[shard]["state"] == "moved", "finish did not wait")
        if not CONTROL:
            c.stop("east-list-1")
            time.sleep(4)
        if "verify" in sys.argv:
            command(c, "verify", shards=[shard])
        else:
            c.stop("east-row-3")
            shutil.rmtree(c.node("east-row-3")["data_dir"])
            link = Link()
            link.garbles = True
            c.behind(link, "east-row-3")
        until(lambda: shards(c)[shard]["state"] == "finished", 20)
        if not CONTROL:
            c.start("east-list-1")
            time.sleep(5)
        s, seen = shards(c)[shard], texts(c, 42)
        say(s)
        return bool(s.get("mismatch")) or not any_wrong(seen), "state %s, mismatch %r, pages %s" % (s["state"], (s.get("mismatch") or "")[:60], seen)


main(body)
