"""The row copies are built wrongly, and the verification finds that. Control frees the right list copy to replay it. `start` and `rollback`
wait for that replay only while the shard is `failed`. After the `verify` that the docs advise, `rollback` and `start` go through at once:
the rows are built again, and take over uncompared, since the list copy counts as lost.

The row nodes' links change one text, as a fault in the row store's code would. The list node's link carries 2 MB/s, so that its replay
takes seconds, as a large shard's does.
Control: there is no `verify`.
"""

import collections
import time

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, SlowLink, any_wrong, bulk, command, main, need, review, say, shard_of, shards, summary, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "2") as c:
        c.save([review(42)])
        bulk(c, 40)
        shard = shard_of(c, 42)
        bad, slow = Link(), SlowLink()
        bad.garbles = True
        c.behind(bad, *ROWS)
        c.behind(slow, "east-list-1")
        c.await_nodes()
        need(until(lambda: list(texts(c, 42, 4)) == ["right from list"], 40), "the list copy is not right")
        slow.is_slow = True
        command(c, "start")
        need(until(lambda: shards(c)[shard]["state"] == "failed", 90), lambda: "no mismatch: " + summary(c))
        say(summary(c))
        time.sleep(1)
        if not CONTROL:
            command(c, "verify", shards=[shard])
        command(c, "rollback", shards=[shard])
        need(until(lambda: shards(c)[shard]["goal"] == "list", 60), lambda: "no rollback: " + summary(c))
        say(summary(c))
        command(c, "start", shards=[shard])
        seen, end, last = collections.Counter(), time.time() + 20, None
        while time.time() < end:
            now = texts(c, 42, 2)
            seen.update(now)
            state = list(now), shards(c)[shard]["state"]
            if state != last:
                say(last := state, shards(c)[shard]["detail"][:100])
            time.sleep(0.1)
        return not any_wrong(seen), "pages %s; %s" % (dict(seen), summary(c))


main(body)
