"""The west's log disks fill, so its users fail over to the healthy east. The east refuses their batches with 429, for as long as that lasts.

The west's mirror stands still while its stores are idle, so it reports a growing lag with isMoving. The east is not parted, so it adds
nothing for a failover, and never stops refusing. It needs the right to mount a tmpfs. control: the same switch, with room on the disks.
"""

import os

from clients_lib import warm
from fs import Cluster, launcher, verdict
from move_lib import CONTROL, main, say
from steady_lib import Steady


def run():
    with Cluster(launcher(), "--memory-gb", "6", "--shards", "2", "--partitions", "1") as c:
        disks = []
        for name in c.names("west", "log"):
            c.kill(name)
            disks.append(c.small_disk(name, 300))
            c.start(name)
        warm(c)
        app = Steady(c, c.names("west", "gateway"))
        for _ in range(3):
            app.watch("at the west")
        for disk in [] if CONTROL else disks:
            s = os.statvfs(disk)
            with open(disk + "/ballast", "wb") as f:
                os.posix_fallocate(f.fileno(), 0, s.f_bavail * s.f_frsize - (int(os.environ.get("LEFT", 100)) << 20))
        app.watch("at the west, disks full")
        app.use(c.names("east", "gateway"))
        for _ in range(int(os.environ.get("ROUNDS", 5))):
            got, worst = app.watch("at the east")
        say("west:", c.get("/v1/restaurants/7/counters", "west-gateway-1")[:2], "east:", c.get("/v1/restaurants/7/counters")[:2])
        app.on = False
    verdict(list(got) == [200] and worst < 3, "in the last 5 s the east answered %s, after up to %.1f s" % (got, worst))


main(run)
