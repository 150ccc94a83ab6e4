"""A rollback after `finish` rebuilds the list copy, hands it the reads and frees the right row copies, with no comparison.

The fault is real: a link changes one text on its way to the list node, as in DashboardIT. Once it is sound, the rollback must end.
Control: the link changes nothing.
"""

from fs import until
from proof_lib import CONTROL, Link, Linked, any_wrong, command, main, reach, review, say, shard_of, shards, texts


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
        until(lambda: (s := shards(c)[shard])["state"] == "idle" or s["mismatch"] and s["blocked"], 45)
        say(shards(c)[shard]["detail"])
        state, seen = shards(c)[shard]["state"], texts(c, 42, 10)
        link.garbles = False
        c.behind(link, "east-list-1")
        until(lambda: shards(c)[shard]["state"] == "idle" and "east-list-1" in shards(c)[shard]["live"], 45)
        until(lambda: 503 not in texts(c, 42, 2), 20)
        later = texts(c, 42, 10)
        right = not any_wrong(seen) and list(later) == ["right from list"]
        return right, "state %s, pages %s; once the link is sound, pages %s" % (state, seen, later)


main(body)
