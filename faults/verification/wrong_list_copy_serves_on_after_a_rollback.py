"""A rollback beside dead row nodes lets a wrong list copy serve. The row nodes return, and their right copies are freed uncompared.

The fault is real: a link changes one text on its way to the list node, as in DashboardIT. It is sound again when the row nodes return.
Control: the link changes nothing.
"""

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, command, main, need, reach, review, shard_of, shards, summary, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        c.save([review(42)])
        shard = shard_of(c, 42)
        command(c, "start")
        reach(c, "moved")
        c.stop(*ROWS)
        link = Link()
        link.garbles = not CONTROL
        c.behind(link, "east-list-1")
        command(c, "rollback")
        reach(c, "idle")
        need(until(lambda: list(texts(c, 42, 4)) == ["right from list" if CONTROL else "WRONG from list"], 20), "the list copy is not as planned")
        link.garbles = False
        c.behind(link, *ROWS)
        until(lambda: (s := shards(c)[shard]).get("mismatch") or len(s["holders"]) == 1, 45)
        right = until(lambda: list(texts(c, 42, 10)) == ["right from list"], 20)
        return bool(right), "pages %s; %s" % (texts(c, 42, 10), summary(c))


main(body)
