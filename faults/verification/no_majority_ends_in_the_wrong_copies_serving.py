"""Two row copies differ from the third and the list copy, so there is no majority and none answers. Then the list node is frozen for some seconds.
The next round compares the row copies alone: the two wrong ones now are a majority and serve, and the right one is freed.

Rows 1 and 3 are the two that replay from one log follower. The mismatch is real: a faulty link changes one text on its way to them,
as in DashboardIT. Control: the list node is left alone.
"""

import collections
import os
import signal
import time

from fs import until
from proof_lib import CONTROL, Link, Linked, any_wrong, command, main, need, reach, review, say, shard_of, shards, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        link = Link()
        c.behind(link, "east-row-1", "east-row-3")
        c.await_nodes()
        command(c, "start")
        reach(c, "moved")
        need(until(lambda: all(len(s["live"]) == 4 for s in shards(c)), 30), "not all copies are live")
        shard = shard_of(c, 42)
        link.garbles = True
        c.save([review(42)])
        time.sleep(2)
        link.garbles = False
        command(c, "verify", shards=[shard])
        need(until(lambda: shards(c)[shard]["mismatch"], 30), "no mismatch was found")
        time.sleep(1)
        say(shards(c)[shard]["mismatch"][:110], texts(c, 42, 2))
        pid, seen = c.node("east-list-1")["pid"], collections.Counter()
        try:
            CONTROL or os.kill(pid, signal.SIGSTOP)
            end = time.time() + 10
            while time.time() < end:
                seen.update(texts(c, 42, 2))
            say(shards(c)[shard]["mismatch"][:110], "; replays on east-row-2:", c.log("east-row-2").count("replaying"))
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(5)
        say("list node back:", shards(c)[shard]["mismatch"][:110], texts(c, 42, 2))
        return not any_wrong(seen), "pages %s" % dict(seen)


main(body)
