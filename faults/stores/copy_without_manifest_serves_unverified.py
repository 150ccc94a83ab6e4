"""A row copy whose manifest is lost is rebuilt from the log's beginning, but keeps its mark `verified-N`, so it serves with no verification.

A faulty link changes one text during that rebuild, as in DashboardIT, so that the missing verification shows as wrong pages.
Control: the manifest is damaged and not lost. The same wrong copy is then barred, outvoted and never read.
"""

import collections
import os
import time

from fs import until
from proof_lib import CONTROL, Link, Linked, any_wrong, command, main, need, reach, review, say, shard_of, shards, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        c.save([review(42)])
        shard = shard_of(c, 42)
        command(c, "start")
        reach(c, "moved")
        manifest = os.path.join(c.node("east-row-1")["data_dir"], "rows", "shard-%d" % shard, "manifest")
        need(until(lambda: os.path.exists(manifest), 60), "no manifest was written")
        c.stop("east-row-1")
        if CONTROL:
            with open(manifest, "r+b") as f:
                f.write(bytes(os.path.getsize(manifest)))
        else:
            os.remove(manifest)
        link = Link()
        link.garbles = True
        c.behind(link, "east-row-1")
        until(lambda: (s := shards(c)[shard]).get("mismatch") or "east-row-1" in s["live"] and link.received, 30)
        time.sleep(6)
        seen = collections.Counter(texts(c, 42))
        say("all nodes up:", dict(seen))
        c.stop("east-row-2")
        seen.update(texts(c, 42))
        c.stop("east-row-3")
        seen.update(texts(c, 42, 4))
        s = shards(c)[shard]
        say(s)
        return not any_wrong(seen), "pages %s, mismatch %r" % (dict(seen), (s.get("mismatch") or "")[:60])


main(body)
