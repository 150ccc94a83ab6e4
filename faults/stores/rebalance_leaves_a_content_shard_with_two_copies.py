"""With split shards, `nodes rebalance --wait` exits with 0 though an added node has no copy, and the next drain leaves two row copies.

More row nodes give a content shard more seats. Seats.aimedAt seats the added nodes at once, so Relocation.join never takes them for newcomers:
it neither makes them holders nor waits for them. Only Move.keepUp fills them, and that does not run while the shard is held at `ready`.
A later drain counts the empty seat as a copy, and Relocation.leave frees a sound one.
With `control`, the nodes are added and drained one for one, so the number of seats never grows.
"""

import time

from fs import checkin
from operator_lib import Deployed, main, say

ROLES = ("gateway,list", "log,control,row", "log,control,row", "log,control,row")


def body(bin, control):
    lines = ["%s%d %s 1 %s" % (dc[0], i + 1, dc, roles) for dc in ("east", "west") for i, roles in enumerate(ROLES)]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "2", "--content-shards", "1", "--cut-ms", "100") as c:

        def change(add, drain):
            for name in add:
                c.must("nodes", "add", name, "east", "1", "row", "host=" + c.new_host(), "memory=1")
            c.shrink()
            c.must("nodes", "drain", drain)
            c.spread()
            for name in add:
                c.start(name)
            c.await_ready()
            c.must("nodes", "rebalance", "--dc", "east", "--wait")
            time.sleep(10)
            shard = c.shards("east")[-1]
            say("added", add, "and drained", drain, "->", {k: shard.get(k) for k in ("state", "rows", "holders", "live", "relocating", "detail")})
            return [name for name in shard["holders"] if name != "e1"]

        c.save([checkin(i % 50, i) for i in range(1000)], "e1")
        c.must("migrate", "start", "--no-cutover", "--wait", "--dc", "east")
        change(["e8"] if control else ["e8", "e9"], "e2")
        copies = change(["e9"] if control else [], "e3")
        say(c.must("nodes", "list", "--dc", "east").stdout)
        say(c.must("migrate", "status", "--dc", "east").stdout)
        return len(copies) >= 3, "after two rebalances that exited with 0, the content shard has row copies on %s" % copies


main(body)
