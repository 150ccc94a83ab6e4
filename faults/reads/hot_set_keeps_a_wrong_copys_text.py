"""A hot set takes a value from a wrong row copy, and serves it after `verify` has found the copy and had it rebuilt.

A review is too long for the set, and an edit makes it short, so the next page gathers it. A faulty link has changed the edit on its way to the
row nodes. Any other miss would do. With the argument `rollback` the shard also goes back to the list store.
Control: the gateways have no hot set.
"""

import sys
import time

from fs import T0, until
from proof_lib import CONTROL, RIGHT, ROWS, Link, Linked, any_wrong, command, main, need, reach, review, say, shard_of, shards, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4", has_hot_sets=not CONTROL) as c:
        link = Link()
        c.behind(link, *ROWS)
        c.await_nodes()
        c.save([review(42, text="x" * 9000)])
        command(c, "start")
        reach(c, "moved")
        need(until(lambda: all(len(s["live"]) == 4 for s in shards(c)), 30), "not all copies are live")
        shard = shard_of(c, 42)
        link.garbles = True
        c.save([{"id": 2, "actor": 42, "time": T0 + 2, "type": "edit", "post": {"author": 42, "id": 1}, "text": RIGHT}])
        time.sleep(3)
        link.garbles = False
        need(list(texts(c, 42, 4)) == ["WRONG from row"], "the link changed nothing")
        command(c, "verify", shards=[shard])
        need(until(lambda: shards(c)[shard].get("mismatch"), 30), "no mismatch was found")
        say("mismatch:", shards(c)[shard]["mismatch"][:150])
        need(until(lambda: not (s := shards(c)[shard]).get("mismatch") and len(s["live"]) == 4, 90), "the mismatch was not settled")
        if "rollback" in sys.argv:
            command(c, "rollback")
            reach(c, "idle")
        time.sleep(3)
        say({k: shards(c)[shard].get(k) for k in ("state", "serving", "mismatch", "live", "detail")})
        seen = texts(c, 42, 40)
        single = c.get("/v1/users/42/posts/1")[1]
        say("a single post's text begins", single.get("text", "")[:20], "; the next 1000 pages:", texts(c, 42, 1000))
        return not any_wrong(seen), "once the row copies were rebuilt and agreed, pages %s" % seen


main(body)
