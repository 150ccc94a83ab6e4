"""The runbook's "A replaced machine returns", on real processes.

The west takes writes while the east is frozen, and is then replaced and refilled without them. Its old machines return, and must stop
with exit code 2, also when they are started again. Their log folders then bring the writes back.

control: the same; this script has no trigger to leave out.
"""

import os
import re
import shutil
import signal
import subprocess
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, main, say


def body(bin, control):
    lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
    with Deployed(bin, lines, "--partitions", "2", "--shards", "2", "--cut-ms", "100") as c:

        def count(gateway):
            status, got, _ = c.get(gateway, "/v1/restaurants/7/counters")
            return got["checkins"] if status == 200 else None

        def signal_all(processes, how):
            for p in processes:
                p.send_signal(how)

        west, logs = c.names("west"), c.names("west", "log")
        east, old = [c.procs[n] for n in c.names("east")], {n: c.procs[n] for n in west}
        folders = {n: c.node(n)["data_dir"] for n in west}
        c.save([checkin(i, i) for i in range(10)], "w2")
        if not until(lambda: count("e2") == 10, 30):
            raise SetUp("the first events were not mirrored")
        signal_all(east, signal.SIGSTOP)
        time.sleep(4)
        c.save([checkin(i, 100 + i) for i in range(20)], "w2")
        signal_all(old.values(), signal.SIGSTOP)
        signal_all(east, signal.SIGCONT)
        for name in west:
            c.replace(name, "--accept-loss")
        c.spread()
        for name in west:
            c.start(name)
        until(lambda: all(c.monitor(n, "/healthz")[0] == 200 for n in west), 90)
        c.must("refill", "--dc", "west", timeout=200)
        if not until(lambda: count("w2") == 10, 30):
            raise SetUp("the new west counts %s" % count("w2"))

        signal_all(old.values(), signal.SIGCONT)
        until(lambda: all(old[n].poll() is not None for n in logs), 15)
        exits = [old[n].poll() for n in logs]
        again = subprocess.run(
            [bin, "node", "--config", os.path.join(c.top, "machines", "w2", "cluster.json"), "--name", "w2"], capture_output=True, text=True, timeout=60
        )
        say(again.stderr.strip().splitlines()[-1])
        for name in logs:
            for folder in os.listdir(folders[name]):
                if re.fullmatch(r"log-\d+", folder):
                    shutil.copytree(os.path.join(folders[name], folder), os.path.join(c.node(name)["data_dir"], "before-refill-old-" + folder))
            c.must("nodes", "restart", name, "--timeout", "90", timeout=200)
        until(lambda: count("e2") == count("w2") == 30, 30)
        counts = count("e2"), count("w2")
        return (
            set(exits) == {2} and again.returncode == 2 and counts == (30, 30),
            "the old log nodes exited with %s, and one again with %d; the east and the west count %s of 30" % (exits, again.returncode, counts),
        )


main(body)
