"""The steps of the runbook's "A replaced machine returns" are repeated, as after an interrupted script, and the node never gets ready.

The first pass renames before-refill-old-log-N to ....carried-over. In the second, OldLogFolders.markDone renames onto that folder, which
fails for ever, and the log counts as one that cannot be read. With `control`, the second copy has another name.
"""

import shutil
import signal
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, main, say

ROLES = ("gateway,list", "log,control,row", "log,control,row", "log,control,row")


def body(bin, control):
    lines = ["%s%d %s 1 %s" % (dc[0], i + 1, dc, roles) for dc in ("east", "west") for i, roles in enumerate(ROLES)]

    class Small(Deployed):
        def shrink(self):
            self.edit(lambda f: [n.update(heap_mb=260, cache_mb=48) for n in f["nodes"]])

    with Small(bin, lines, "--partitions", "1", "--shards", "1", "--cut-ms", "100", "--no-tls") as c:
        read = lambda g: c.get(g, "/v1/restaurants/7/counters")[:2]
        counts = lambda n: all(a[0] == 200 and a[1]["checkins"] == n for a in map(read, ("e1", "w1")))
        west, logs = c.names("west"), c.names("west", "log")
        old = {n: c.node(n)["data_dir"] for n in logs}
        c.save([checkin(i, i) for i in range(10)], "w1")
        until(lambda: counts(10), 30)
        [c.procs[n].send_signal(signal.SIGSTOP) for n in c.names("east")]
        time.sleep(4)
        c.save([checkin(i, 100 + i) for i in range(20)], "w1")
        c.stop(*west)
        [c.procs[n].send_signal(signal.SIGCONT) for n in c.names("east")]
        [c.replace(n, "--accept-loss") for n in west]
        c.spread()
        [c.start(n) for n in west]
        until(lambda: all(c.monitor(n, "/healthz")[0] == 200 for n in west), 90)
        c.must("refill", "--dc", "west", timeout=200)

        def bring_back(word):
            for n in logs:
                shutil.copytree(old[n] + "/log-0", "%s/before-refill-%s-log-0" % (c.node(n)["data_dir"], word))
            return c.run("nodes", "restart", *logs, "--timeout", "25", timeout=200)

        if bring_back("old").returncode or not until(lambda: counts(30), 30):
            raise SetUp("the first pass fails")
        again = bring_back("other" if control else "old")
        say("the second pass exits with", again.returncode, again.stderr.strip()[-200:])
        say([line for line in c.log("w2").splitlines() if "OldLog" in line][-1])
        write = c.call("w1", "POST", "/v1/events", [checkin(1, 999)])[:2]
        time.sleep(4)
        say("write", write, "read", read("w1"))
        if again.returncode:
            r = c.run("refill", "--dc", "west", "--accept-loss", timeout=20)
            say("refill --accept-loss exits with", r.returncode, (r.stdout + r.stderr)[-500:], read("w1"))
        return again.returncode == 0 and counts(31), "the second pass exits with %d; the west gives %d to a write and %d to a read" % (
            again.returncode,
            write[0],
            read("w1")[0],
        )


main(body)
