"""While the list node is down, row copies that are all wrong in the same way agree with each other, take over and serve.

The fault is real: a link changes one text on its way to every row node, as in DashboardIT. Once the link is sound, they must take over.
Control: the list node stays up.
"""

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, any_wrong, command, main, review, shard_of, shards, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        c.save([review(42)])
        shard = shard_of(c, 42)
        link = Link("R" * 50)
        link.garbles = True
        c.behind(link, *ROWS)
        c.await_nodes()
        if not CONTROL:
            c.stop("east-list-1")
        command(c, "start")
        until(lambda: shards(c)[shard]["state"] in ("moved", "failed"), 45)
        state, seen = shards(c)[shard]["state"], texts(c, 42, 10)
        link.garbles = False
        until(lambda: shards(c)[shard]["state"] == "moved", 45)
        later = texts(c, 42, 10)
        right = not any_wrong(seen) and list(later) == ["right from row"]
        return right, "state %s, pages %s; once the link is sound, pages %s" % (state, seen, later)


main(body)
