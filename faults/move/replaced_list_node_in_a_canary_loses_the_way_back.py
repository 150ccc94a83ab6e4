"""A list store with `likes` is four fifths full, so no alert fires. Half of the shards are cut over. The list node then loses its folder,
as when its machine is replaced, and starts with the same memory. The serving feeds take the room of the moved shards' copies.

Right: `migrate rollback` still works. The control restarts the node with its folder.
"""

import shutil
import time

from fs import checkin, until
from operator_lib import Deployed, main, say
from optional_lib import follow, load
from pairs_lib import need, said

LINES = ["e1 east 1 gateway,log,control,row", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "el east 1 list"]


def body(bin, control):
    with Deployed(bin, LINES, "--views", "likes", "--no-tls", "--partitions", "2", "--shards", "4", "--cut-ms", "100") as c:
        store = lambda: c.get("e1", "/v1/admin/migration")[1]["list_store"]
        c.save([follow(100_000 + i // 16, i, 1 + i % 16) for i in range(16 * 2600)], "e1")
        c.save([checkin(1 + i % 16, i * 7919) for i in range(4000)], "e1")
        sent, end = 0, time.time() + 70
        while store()["fullness"] < 0.78:
            need(time.time() < end, "could not fill the store")
            load(c, "e1", sent, sent + 30_000)
            sent += 30_000
            time.sleep(0.4)
        c.must("migrate", "start", "--shards", "0,1", "--wait")
        time.sleep(6)
        before = store()
        c.stop("el")
        if not control:
            shutil.rmtree(c.node("el")["data_dir"])
        c.start("el")
        need(until(lambda: c.monitor("el", "/readyz")[0] == 200, 45), "the list node is not ready")
        time.sleep(8)
        say("before:", before, "after:", store())
        rollback = c.run("migrate", "rollback", "--wait", timeout=45)
        say(store(), [(shard["state"], shard["detail"]) for shard in c.shards("east")])
        return rollback.returncode == 0, "all copies took %.0f%% of the room before; the rollback gave %s" % (100 * before["kept_fullness"], said(rollback))


main(body)
