"""A list node that restarts while the data takes 38 to 45% of its room never rebuilds all its spare copies, so its partner's death then fails reads.

Promise: "every shard has two copies while the data takes under about 45% of the list nodes' room" (docs/scaling.md, Spare list copies), which is also
the number of entries that `deploy` prints for two copies. A dead list node then fails no read.
Trigger: the data takes about 40% of the room, and every shard has two copies. l1 is restarted. A minute later l2 is killed.
Control: l1 is not restarted.
"""

import collections
import time

from one_side_lib import Side
from operator_lib import SetUp, main, say

TEXT = "x" * 2000


def body(bin, is_control):
    with Side(bin, lists=2, flags=("--shards", "4", "--content-shards", "0")) as c:
        line, count = '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":7,"text":"%s"}', 0
        while (fullness := c.status()["list_store"]["fullness"]) < 0.395:
            more = 10000 if fullness < 0.3 else 2000
            c.load((line % (i, 1 + i % 5000, 1767225600000 + i, TEXT) for i in range(count, count + more)), per=500)
            count += more
            time.sleep(0.7)
        have_two = lambda s: len(s["live"]) == 2
        if fullness > 0.43 or not c.all(have_two, 20):
            raise SetUp("at %.2f of the room: %s" % (fullness, c.summary()))
        if not is_control:
            c.stop("l1")
            c.start("l1")
            time.sleep(4)
            c.await_ready()
        are_whole = c.all(have_two, 45)
        saw = "with %.0f%% of the room taken: %s" % (100 * c.status()["list_store"]["fullness"], c.summary())
        say("l1's warnings:", c.warnings("l1"))
        c.stop("l2")
        time.sleep(5)
        reads = collections.Counter(c.get("g1", "/v1/users/%d/posts?limit=3" % user)[0] for user in range(1, 21))
        return are_whole and set(reads) == {200}, "%s; after l2's death, reads got %s" % (saw, dict(reads))


main(body)
