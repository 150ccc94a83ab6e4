"""The row store answers wrongly after `finish`. The operator stops its nodes and rolls back, and the right list copy serves.
When the row nodes start again, their wrong copies outvote it. It is barred, and so is its right replay, until a second `rollback`.

The row nodes' links change one text, as a fault in the row store's code would.
Right: the shard serves rightly within 30 s of the mismatch, as it did before list copies could be barred. Control: the links change nothing.
"""

import time

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, command, main, need, reach, review, shard_of, shards, summary, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "2") as c:
        link = Link()
        c.behind(link, *ROWS)
        c.await_nodes()
        command(c, "start")
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        link.garbles = not CONTROL
        c.save([review(42)])
        need(until(lambda: list(texts(c, 42, 4)) == ["right from row" if CONTROL else "WRONG from row"], 10), "the rows are not as planned")
        shard = shard_of(c, 42)
        c.stop(*ROWS)
        command(c, "rollback")
        reach(c, "idle")
        serves = lambda: list(texts(c, 42, 4)) == ["right from list"]
        need(until(serves, 20), "the list copy does not serve")
        c.behind(link, *ROWS)
        need(until(lambda: (s := shards(c)[shard]).get("mismatch") or len(s["holders"]) == 1, 45), "the copies were not compared")
        time.sleep(1)
        right = until(serves, 30)
        saw = "pages %s; /readyz %s; %s" % (texts(c, 42, 4), c.get("/readyz")[0], summary(c))
        command(c, "rollback")
        return bool(right), "%s; serves after another rollback: %s" % (saw, until(serves, 10))


main(body)
