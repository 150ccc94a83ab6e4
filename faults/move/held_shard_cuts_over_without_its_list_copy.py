"""A held shard that became `ready` while its list node was down is never compared with the list copy when that returns.
`cutover` moves it unchecked, long after every node is up again. The mismatch is found only after the cutover, so the wrong copies serve.

The mismatch is real: a faulty link changes one text on its way to the row nodes, as in DashboardIT. Control: the list node stays up.
"""

import time

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, any_wrong, command, main, need, review, say, shard_of, shards, summary, texts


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
        command(c, "start", cutover=False)
        until(lambda: shards(c)[shard]["state"] in ("ready", "failed"), 20)
        say(summary(c))
        if not CONTROL:
            need(c.start("east-list-1").returncode == 0, "the list node did not start")
        time.sleep(10)
        say("10 s with all nodes up:", shards(c)[shard], texts(c, 42))
        command(c, "cutover")
        until(lambda: shards(c)[shard].get("mismatch"), 30)
        time.sleep(2)
        s, seen = shards(c)[shard], texts(c, 42)
        return not any_wrong(seen), "state %s, mismatch %r, pages %s" % (s["state"], (s.get("mismatch") or "")[:60], seen)


main(body)
