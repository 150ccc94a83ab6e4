"""A rollback after `finish` rebuilds the list copy, hands it the reads and frees the right row copies, with no comparison.

The fault is real: a link changes one text on its way to the list node, as in DashboardIT. Control: the link changes nothing.
"""

from fs import until
from proof_lib import CONTROL, Link, Linked, any_wrong, command, main, reach, review, shard_of, shards, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        c.save([review(42)])
        shard = shard_of(c, 42)
        command(c, "start")
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        link = Link()
        link.garbles = not CONTROL
        c.behind(link, "east-list-1")
        command(c, "rollback")
        until(lambda: shards(c)[shard]["state"] == "idle" or shards(c)[shard]["mismatch"], 45)
        seen = texts(c, 42, 10)
        return not any_wrong(seen), "state %s, pages %s" % (shards(c)[shard]["state"], seen)


main(body)
