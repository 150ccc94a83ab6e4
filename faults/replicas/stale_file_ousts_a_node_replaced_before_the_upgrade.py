"""A machine that release 0.4.0 replaced can oust its sound successor from the upgraded cluster, for good.

Release 0.4.0 writes no `incarnation` or `generation`, so the file after its `nodes replace` is made here by removing both, and the
rosters are removed too, since it keeps none. Then, as in stale_file_lets_a_replaced_machine_vote, e3 is given the file
from before, and the old machine boots. e3 takes that for a hand edit, meets the old machine, and tells all that the new one was replaced.
Right: the new e4 runs on.

control: e3 keeps the new file.
"""

import os
import subprocess
import time

from fs import checkin, until
from operator_lib import Deployed, main, say


def body(bin, control):
    lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
    with Deployed(os.environ.get("OLD_RELEASE", bin), lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:
        c.save([checkin(1, 1)], "e2")
        stale, old_machine = c.text(), c.machine("e4")
        c.stop("e4")
        c.replace("e4")
        c.edit(lambda f: [f.pop("generation", 0)] + [n.pop("incarnation", 0) for n in f["nodes"]])
        c.spread()
        c.start("e4")
        c.await_ready()
        c.stop(*c.names())
        for name in c.names():
            roster = os.path.join(c.node(name)["data_dir"], "roster")
            if os.path.exists(roster):
                os.remove(roster)
        c.bin = bin
        for name in c.names():
            c.start(name)
        c.await_ready()

        if not control:
            c.spread(["e3"], stale)
        time.sleep(2)
        with c.lock:
            c.procs["old-e4"] = subprocess.Popen([bin, "node", "--config", old_machine, "--name", "e4"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until(lambda: c.exits["e4"], 15)
        say("the new e4 says", c.log("e4").splitlines()[-1][11:200])
        ended = list(c.exits["e4"])
        c.stop("old-e4")
        c.spread()
        if ended:
            c.start("e4")
        ready = until(lambda: c.monitor("e4", "/readyz")[0] == 200, 15)
        return not ended and ready, "the new e4 has ended with %s; with the right file everywhere and the old machine off, it is %s" % (
            ended,
            "ready" if ready else "still out",
        )


main(body)
