"""With one list node of a pair down, the rollback of one shard keeps all other shards from their cutover, for an hour or until that node returns.

Promise: a dead list node has no effect on the move "for shards that have a spare copy" (docs/migrating.md, If something fails meanwhile), and a
command "is carried out". The status calls the shard `idle`, the others are not `blocked`, and their `detail` blames sound row nodes.
Trigger: l2 is dead, and its partner's spare copies serve. All shards are held at `ready`, shard 0 is rolled back, and the rest are cut over under
reads.
Control: l2 stays up.
"""

import threading
import time

from one_side_lib import Side
from operator_lib import SetUp, main, say


def body(bin, is_control):
    with Side(bin, lists=2) as c:
        c.load('{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":7}' % (i, 1 + i % 100, 1767225600000 + i) for i in range(2000))
        if not c.all(lambda s: len(s["live"]) == 2, 60):
            raise SetUp("there are no spare copies: " + c.summary())
        over, reads = threading.Event(), []

        def read():
            conn = c.connect("g1")
            while not over.wait(0.01):
                reads.append(c.get("g1", "/v1/users/%d/feed?limit=5" % (1 + len(reads) % 100), conn=conn)[0])

        threading.Thread(target=read, daemon=True).start()
        if not is_control:
            c.stop("l2")
        time.sleep(5)
        c.command("start", cutover=False)
        c.must_reach("ready")
        c.command("rollback", shards=[0])
        if not c.all(lambda s: s["shard"] != 0 or s["state"] == "idle", 30):
            raise SetUp("shard 0 was not rolled back: " + c.summary())
        began = time.time()
        c.command("cutover")
        rest_moved = lambda s: s["shard"] == 0 or s["state"] == "moved"
        moved = c.all(rest_moved, 70)
        saw = "%.0f s after the cutover command: %s" % (time.time() - began, c.summary())
        if reads.count(200) < 25 * (time.time() - began):
            raise SetUp("too few reads for a trial")
        if not moved:
            c.start("l2")
            began = time.time()
            say("once l2 is started again:", c.all(rest_moved, 40) and "moved after %.0f s" % (time.time() - began))
        over.set()
        return moved, saw


main(body)
