"""Row copies outvote a list copy, which is barred. The move is paused. As docs/migrating.md says, the operator stops the list node and runs `start`.
The paused shard builds row copies, and then verifies them again and again, unthrottled. It answers no reads, is not `blocked`, and its detail
does not name the pause.

Right: the shard either serves again or comes to rest (P70). Control: there is no pause.
"""

import time

from fs import until
from proof_lib import CONTROL, Link, Linked, command, main, need, review, shard_of, shards, summary, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "1") as c:
        c.save([review(42)])
        shard = shard_of(c, 42)
        link = Link()
        link.garbles = True
        c.behind(link, "east-list-1")
        c.await_nodes()
        command(c, "start")
        need(until(lambda: (s := shards(c)[shard])["state"] == "failed" and s["blocked"], 60), lambda: "no mismatch: " + summary(c))
        if not CONTROL:
            command(c, "pause")
        c.stop("east-list-1")
        command(c, "start")
        serves = lambda: list(texts(c, 42, 2)) == ["right from row"]
        until(serves, 12)
        cuts, end = set(), time.time() + 8
        while time.time() < end:
            cuts.add(shards(c)[shard].get("verified_cut") or 0)
            time.sleep(0.1)
        passes = len(cuts - {0})
        saw = "%d verifications were seen to pass in 8 s; pages %s; %s" % (passes, texts(c, 42, 4), summary(c))
        command(c, "resume")
        return passes <= 2, "%s; serves after resume: %s" % (saw, until(serves, 10))


main(body)
