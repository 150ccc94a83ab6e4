"""While the list node is down, row copies that are all wrong in the same way agree with each other, take over and serve.

The fault is real: a link changes one text on its way to every row node, as in DashboardIT. Control: the list node stays up.
"""

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, any_wrong, command, main, review, shard_of, shards, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        c.save([review(42)])
        shard = shard_of(c, 42)
        link = Link()
        link.garbles = True
        c.behind(link, *ROWS)
        c.await_nodes()
        if not CONTROL:
            c.stop("east-list-1")
        command(c, "start")
        until(lambda: shards(c)[shard]["state"] in ("moved", "failed"), 45)
        seen = texts(c, 42, 10)
        return not any_wrong(seen), "state %s, pages %s" % (shards(c)[shard]["state"], seen)


main(body)
