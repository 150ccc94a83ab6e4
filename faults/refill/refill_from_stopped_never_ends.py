"""`refill --from-stopped` never ends if the source's control is newer than its log, and both sides stay down.

The logs of both sides are restored from snapshots that are a moment older than those of control, so both sides stop. The
runbook's way out is `refill --from-stopped`. It sets the west's logs aside, but the east stops again at once, since its own cuts name
events that its log lacks, and a stopped side gives nothing to a refill.
With `control`, the east's control is as old as its log.
"""

import os
import shutil

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, detail, folder, need, put_back, run, say, snapshot


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        east, west = c.names("east", "log"), c.names("west", "log")

        def write(first):
            c.save([checkin(1, id) for id in range(first, first + 5)], EAST)
            c.save([checkin(2, id) for id in range(first, first + 5)], WEST)
            need(until(lambda: c.checkins(7, EAST) == 2 * (first + 4) == c.checkins(7, WEST), 30), "the events are not shown")

        write(1)
        snapshot(c, east + west)
        write(6)
        need(c.run("local", "down").returncode == 0, "local down fails")
        put_back(c, east + west)
        for name in west + ([] if CONTROL else east):
            shutil.rmtree(folder(c, name) + "/control")
            os.rename(folder(c, name) + ".newest/control", folder(c, name) + "/control")
        refill = c.run("refill", "--dc", "west", "--from-stopped", timeout=70)
        said = (refill.stdout + refill.stderr).strip().splitlines()
        say("refill exits with %d: %s" % (refill.returncode, said[-3:]))
        answers = [c.get("/v1/restaurants/7/counters", gateway) for gateway in (EAST, WEST)]
        for answer in answers:
            say(detail(answer))
        if refill.returncode:
            other = c.run("refill", "--dc", "east", "--from-stopped", timeout=20)
            say("the refill that the east's 503 asks for exits with %d: %s" % (other.returncode, other.stderr.strip()[-200:]))
    return refill.returncode == 0 and all(a[0] == 200 and a[1]["checkins"] == 10 for a in answers), "refill %s; the east answers %d and the west %d" % (
        "still runs after 70 s" if refill.returncode == 124 else "exits with %d" % refill.returncode,
        answers[0][0],
        answers[1][0],
    )


run(main)
