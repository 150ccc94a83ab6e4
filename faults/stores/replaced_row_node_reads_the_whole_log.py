"""A replaced row node replays the whole log, although its siblings have the data.

Right: it copies their files, also when the first sibling is killed while it sends them, and reads almost nothing from the log.
Pages are answered throughout, and at last by the new copies alone. `migrate limit` makes the copying last some seconds.
Control: no sibling is killed.
"""

import collections
import re
import shutil

from fs import until
from proof_lib import CONTROL, Link, Linked, bulk, command, main, must, reach, review, say, shards, statuses, summary, texts

MIB = 40


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        c.save([review(42)])
        bulk(c, MIB)
        command(c, "start")
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        must(c, "migrate", "limit", "2", "--dc", "east")

        c.stop("east-row-1")
        shutil.rmtree(c.node("east-row-1")["data_dir"])
        until(lambda: not any("east-row-1" in s["live"] for s in shards(c)), 10)
        link = Link()
        c.behind(link, "east-row-1")
        lender = until(lambda: re.search(r"copying \d+ MiB from (\S+)", c.log("east-row-1")), 30, 0.05)
        if lender and not CONTROL:
            c.stop(lender[1])
        answers = collections.Counter()

        def is_repaired():
            answers.update(statuses(c, 8))
            return all("east-row-1" in s["live"] for s in shards(c))

        repaired = until(is_repaired, 120)
        say(summary(c), *re.findall(r"shard \d+: (?:the )?cop.*", c.log("east-row-1")))
        c.stop("east-row-2", "east-row-3")
        until(lambda: set(statuses(c)) == {200}, 10)
        alone = texts(c, 42, 4)
        return (
            repaired and link.received < (MIB << 20) / 10 and set(answers) == {200} and list(alone) == ["right from row"],
            "%.1f MiB came from the log; pages %s meanwhile, and %s from the new copy" % (link.received / 2**20, dict(answers), alone),
        )


main(body)
