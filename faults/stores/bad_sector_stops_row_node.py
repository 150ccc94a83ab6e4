"""One unreadable sector at the end of one row file keeps a restarted row node from ever serving any of its 16 shards.

A read error in a running node, or a bad checksum at a start, has that one shard replayed from the log. A read error at a
start is taken for a full disk: the node logs "waiting for the disk", and opens and advances nothing from then on.

With `control` the same sector is overwritten with zeros, and can be read. It needs `cc`, for bad_sector.c.
"""

import glob
import os
import subprocess

from fs import Cluster, checkin, launcher, until, verdict
from paths import FIXTURES
from stores_lib import is_control, migrate, run, states


def main():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        shim, link = os.path.join(c.top, "bad_sector.so"), os.path.join(c.top, "bad-file")
        source = os.path.join(FIXTURES, "bad_sector.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
        c.save([checkin(i % 500, i) for i in range(3000)])
        migrate(c, "start")
        if not until(lambda: states(c) == ["moved"], 120):
            raise RuntimeError("the move did not end: %s" % states(c))
        shard = os.path.join(c.node("east-row-1")["data_dir"], "rows", "shard-0")
        if not until(lambda: os.path.exists(os.path.join(shard, "manifest")), 40):
            raise RuntimeError("the shard was not saved")
        c.kill("east-row-1")
        victim = max(glob.glob(os.path.join(shard, "*.rows")), key=os.path.getsize)
        os.link(victim, link)  # so that no new file gets its inode
        if is_control():
            with open(victim, "r+b") as f:
                f.seek(-512, os.SEEK_END)
                f.write(bytes(512))
        logged = len(c.log("east-row-1"))
        c.start("east-row-1", env={} if is_control() else {"LD_PRELOAD": shim, "BAD_FILE": link})
        ready = until(lambda: "east-row-1 is ready" in c.log("east-row-1")[logged:], 70)
        log = c.log("east-row-1")[logged:]
        print("\n".join([line for line in log.splitlines() if "WARN" in line][-2:]))
        verdict(
            ready,
            "east-row-1 %s; it replayed %d shards, and logged 'waiting for the disk' %d times"
            % ("is ready again" if ready else "is not ready after 90 s", log.count("will be replayed"), log.count("waiting for the disk")),
        )


run(main)
