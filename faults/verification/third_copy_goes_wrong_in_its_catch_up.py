"""A row copy that follows the cutover goes wrong in its catch-up. It must never be read, and `finish` must wait for its repair.

The mismatch is real: a faulty link changes one text on its way to that node. Control: the link changes nothing.
"""

import time

from fs import until
from proof_lib import CONTROL, Link, Linked, any_wrong, command, main, need, reach, review, shard_of, shards, texts

THIRD = "east-row-3"


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        c.save([review(7)])
        link = Link()
        c.behind(link, THIRD)
        c.await_nodes()
        link.is_cut = True
        command(c, "start")
        reach(c, "moved")
        need(all(s["unverified"] == [THIRD] for s in shards(c)), "the third copy does not trail")
        command(c, "finish")
        c.save([review(42)])
        time.sleep(4)
        has_waited = all(s["state"] == "moved" for s in shards(c))
        shard = shard_of(c, 42)
        link.garbles, link.is_cut = not CONTROL, False
        seen = set()

        def has_verdict():
            seen.update(texts(c, 42, 6))
            status = shards(c)[shard]
            return (status["mismatch"] or not status["unverified"]) and status

        mismatch = need(until(has_verdict, 60), "the third copy was not compared")["mismatch"]
        link.garbles = False
        reach(c, "finished")
        c.stop("east-row-1", "east-row-2")
        seen.update(need(until(lambda: (got := texts(c, 42, 6)) == {"right from row": 6} and got, 20), "the third copy does not serve"))
        is_right = has_waited and not any_wrong(seen) and (THIRD + " differs" in mismatch) != CONTROL
        return is_right, "finish waited: %s, mismatch %r, pages %s" % (has_waited, mismatch[:100], sorted(map(str, seen)))


main(body)
