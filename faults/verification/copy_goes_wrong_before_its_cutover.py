"""Row copies go wrong during a hold, after their verification has passed, and `cutover` moves them unchecked.

The mismatch is real: a faulty link changes one text on its way to the row nodes, as in DashboardIT. Control: the link changes nothing.
"""

import time

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, any_wrong, command, main, reach, review, shard_of, shards, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        link = Link()
        c.behind(link, *ROWS)
        c.await_nodes()
        command(c, "start", cutover=False)
        reach(c, "ready")
        link.garbles = not CONTROL
        c.save([review(42)])
        time.sleep(3)
        link.garbles = False
        shard = shard_of(c, 42)
        command(c, "cutover")
        until(lambda: shards(c)[shard]["state"] in ("moved", "failed"), 30)
        state, seen = shards(c)[shard]["state"], texts(c, 42)
        return not any_wrong(seen) and state == ("moved" if CONTROL else "failed"), "state %s, pages %s" % (state, seen)


main(body)
