"""A row copy goes wrong unnoticed after `finish`, and a replaced node then copies its files. The two must not outvote the right copy.

The fault is real: a link changes one text of every shard on its way to east-row-2. Right: east-row-3 keeps its copies, the log
decides, and in the end every node answers with the right text. Control: the link changes nothing.
"""

import collections
import shutil
import time

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, command, main, need, reach, review, say, shard_of, shards, summary, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        link = Link()
        c.behind(link, "east-row-2")
        c.await_nodes()
        authors = {shard_of(c, author): author for author in range(1, 40)}.values()
        c.save([review(1000)])
        command(c, "start")
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        link.garbles = not CONTROL
        c.save([review(author) for author in authors])
        time.sleep(2)
        link.garbles = False
        time.sleep(31)  # A copy saves its changes within 30 s, and lends only what it has saved.

        c.stop("east-row-1")
        shutil.rmtree(c.node("east-row-1")["data_dir"])
        c.behind(Link(), "east-row-1")
        freed, mismatches = set(), set()

        def is_mended():
            now = shards(c)
            freed.update(s["shard"] for s in now if "east-row-3" not in s["holders"])
            mismatches.update(s["mismatch"].partition(", ")[2][:70] for s in now if s["mismatch"])
            return "digested" in c.log("east-row-1").rpartition("copied in")[2] and all(len(s["live"]) == 3 and not s["mismatch"] for s in now)

        need(until(lambda: "from east-row-2" in c.log("east-row-1"), 60, 0.05), "nothing was copied from east-row-2")
        mended = until(is_mended, 90, 0.05)
        say(summary(c), sorted(mismatches))
        need(CONTROL or mismatches, "the link changed nothing")
        seen = collections.Counter()
        for author in authors:
            seen.update(texts(c, author, 30))
        say("replays from the first event:", {name: c.log(name).count("from event 0 ") for name in ROWS})
        return mended and not freed and list(seen) == ["right from row"], "east-row-3 lost the shards %s; pages %s" % (sorted(freed), dict(seen))


main(body)
