"""One gateway's wrong clock makes a restarted gateway forget a partition: Feedshift-Behind says 3, and a refresh misses a post for good.

east-gateway-1's clock is five minutes fast. The link is cut for 55 s, and east-gateway-2, whose clock is right, as control's is, restarts.
Right: its Feedshift-Behind is at least the partition's length, and a chain of refreshes shows the west's post once the link is back.
With `control`, every clock is right. With `slow`, only the restarted gateway's own clock is wrong, by five minutes the other way.
It needs a C compiler, for shim.c.
"""

import os
import sys
import time

from fs import Cluster, checkin, launcher, until, verdict
from reports_lib import Shim, run_main

G1, G2 = "east-gateway-1", "east-gateway-2"


def main():
    c = Cluster(launcher(), "--memory-gb", "4.5")
    shim = Shim(os.path.join(c.top, "shim"))
    c.env = shim.env()
    now = lambda: int(time.time() * 1000)
    shown, top = [], None

    def read(path, gateway):
        got = until(lambda: (lambda r: r[0] in (200, 410) and r)(c.get(path, gateway)), 60)
        if not got:
            raise RuntimeError("no answer to " + path)
        return got

    def refresh(gateway):
        """False if the app is told to reload."""
        nonlocal top
        status, page, _ = read("/v1/restaurants/7/feed" + ("?newer_than=" + top if top else ""), gateway)
        if status == 200:
            shown.extend(int(e["id"]) for e in page["entries"])
            top = page.get("top") or top
        return status == 200

    with c:
        if not {"control", "slow"} & set(sys.argv[2:]):
            shim.set(G1, wall_ms=300_000)
        c.save([checkin(1, 1, time=now() - 3600_000), checkin(1, 2, time=now() - 104_000), checkin(1, 3, time=now())], G2)
        until(lambda: c.checkins(7, G2) == 3, 30)
        time.sleep(4)
        refresh(G2)
        if c.run("local", "partition").returncode:
            raise RuntimeError("the link was not cut")
        cut = time.time()
        c.save([checkin(2, 4, time=now() - 110_000)], "west-gateway-1")  # saved within two minutes of its time
        time.sleep(max(0, cut + 50 - time.time()))
        c.kill(G2)
        if "slow" in sys.argv[2:]:
            shim.set(G2, wall_ms=-300_000)
        c.start(G2, env=shim.env())
        time.sleep(3)
        parted = int(time.time() - cut)
        behind = int(read("/v1/restaurants/7/counters", G2)[2].get("Feedshift-Behind", 0))
        c.save([checkin(1, 5, time=now())], G2)
        until(lambda: c.checkins(7, G2) == 4, 30)
        goes_on = refresh(G2)
        c.run("local", "heal")
        if not until(lambda: c.checkins(7, G2) == 5, 60):
            raise RuntimeError("the east did not catch up")
        for _ in range(3):
            goes_on = goes_on and refresh(G2)
            time.sleep(2)
        is_shown = shown.count(4) == 1 or not goes_on
    verdict(
        behind >= parted - 1 and is_shown,
        "%d s into the partition Feedshift-Behind said %d; the refreshes showed posts %s%s"
        % (parted, behind, shown, "" if is_shown else ", and never the west's post 4"),
    )


run_main(main)
