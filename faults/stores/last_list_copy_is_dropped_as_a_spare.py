"""guarantees.md: a list node costs "the reads of its shards, unless they have a spare copy". scaling.md: "a dead one fails no read".

Two list nodes hold each other's shards, at about 70% of their room. One dies, and the other serves all shards. Writes go on, and at 90% it drops the
only copies of the dead node's shards, although it has a tenth of its room and all of its overflow left. Their reads get 503.
Right: no read fails while the survivor is under 100%. With `control` no node dies.
"""

import collections
import time

from fs import checkin, until
from list_nodes_lib import CONTROL, TwoLists, main, need, say

POST_BYTES, ROOM_BYTES = 8100, 128 * 2**20 * 2 / 3 * 7 / 8


def body(bin):
    with TwoLists(bin, copies=2) as c:
        count = 0

        def fill(share):
            nonlocal count
            while count * POST_BYTES < share * ROOM_BYTES:
                c.save([checkin(100 + i % 500, i, i % 50, text="x" * 8000) for i in range(count, count + 50)], "eg")
                count += 50
                time.sleep(0.05)
            time.sleep(5)

        def reads():
            return dict(collections.Counter(c.get("eg", "/v1/users/%d/posts?limit=1" % user)[0] for user in range(100, 140)))

        def live():
            return [shard["live"] for shard in c.shards("east")]

        fill(0.7)
        need(until(lambda: all(len(nodes) == 2 for nodes in live()), 30), "there are no spare copies")
        if not CONTROL:
            c.stop("l2")
        time.sleep(4)
        need(list(reads()) == [200], "reads fail at once")
        say("at 70%%, reads get %s, and the live copies are %s" % (reads(), live()))
        fill(0.95)
        say([line[-90:] for line in c.log("l1").splitlines() if "spare" in line])
        say("l1: %s" % c.metric("l1", "feedshift_list_memory_bytes"))
        seen = reads()
        return list(seen) == [200], "with data for 95%% of one node's room, reads get %s, and the live copies are %s" % (seen, live())


main(body)
