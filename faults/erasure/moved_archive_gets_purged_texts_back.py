"""An archive is moved as docs/archive.md says: copy, change the setting, restart the log nodes, and copy again. A purge ends before the second copy,
which puts the unerased objects back. The status stays `done`, and `erasures/{user}` says 0.

Right: no object has a text, or the status says so, or the page no longer advises a plain second copy. Control: the purge follows the second copy.
"""

import os
import subprocess
import time

from erasure_lib import Archived, deletes, holders
from fs import until
from operator_lib import main
from paths import ROOT
from restore_lib import LONE, ONE, fill_log, objects, restart_in_turn
from sides_lib import need


def body(bin, control):
    with open(os.path.join(ROOT, "docs", "archive.md")) as f:
        is_advised = "restart the log nodes, and copy again. Until" in " ".join(f.read().split())
    with Archived(bin, LONE, *ONE) as c:
        (posts,) = fill_log(c, 45)
        need(until(lambda: len(objects(c.archive)) >= 15, 30), "nothing is archived")
        time.sleep(2)
        new = c.archive + "-new"
        subprocess.run(["cp", "-a", c.archive, new], check=True)
        c.edit(lambda f: f["archive"]["east"].update(folder=new))
        c.spread()
        restart_in_turn(c, c.names())
        c.save(deletes(posts), "e1")
        if not control:
            c.must("purge", "--wait")
            need(not holders(new), "the purge has left a text")
        subprocess.run(["cp", "-a" if is_advised else "-au", c.archive + "/.", new], check=True)
        if control:
            c.must("purge", "--wait")
        time.sleep(5)
        left, state, waiting = holders(new), c.get("e1", "/v1/admin/purge")[1]["state"], c.get("e1", "/v1/admin/erasures/5050")[1]["waiting"]
        return not left or (state != "done" and waiting > 0), "%d of %d objects in the new archive hold purged texts, the purge is %s, and %d posts wait" % (
            len(left),
            len(objects(new)),
            state,
            waiting,
        )


main(body)
