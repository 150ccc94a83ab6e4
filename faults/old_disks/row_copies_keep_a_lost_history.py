"""Row copies that are ahead of a restored log are never rebuilt: they skip new saved events and count others twice, for good.

All shards are on the row store. The log and control nodes of both sides are restored from snapshots, and the row nodes,
which hold only views, keep their disks. Both sides stop, and `refill --dc west --from-stopped` is run as the runbook says.
The east's rows keep their positions, so they pass over the events that are now saved at those offsets.
With `control`, the east's row nodes start with empty disks.
"""

import os
import shutil
import time

from fs import T0, Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, delete, detail, folder, need, posts, put_back, run, say, snapshot


def likes(c, gateway):
    status, body, _ = c.get("/v1/users/1/posts/1/counters", gateway)
    return body["likes"] if status == 200 else None


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        east, west = c.names("east", "log"), c.names("west", "log")
        c.save([checkin(1, 1)])
        need(c.run("migrate", "start", "--wait").returncode == 0, "the move fails")
        need(c.run("migrate", "finish", "--wait").returncode == 0, "the move does not finish")
        snapshot(c, east)
        c.save([{"id": 1, "actor": actor, "time": T0, "type": "like", "post": {"author": 1, "id": 1}} for actor in range(21, 26)])
        need(until(lambda: likes(c, WEST) == 5, 30), "the west does not show the likes")
        snapshot(c, west)
        c.save([checkin(2, 1, restaurant=8)], WEST)
        need(until(lambda: c.checkins(8, WEST) == 1, 30), "the west does not show its event")
        snapshot(c, west, ".later")
        for name in west:  # the west's control is copied a moment after its log, so that side stops too
            shutil.rmtree(folder(c, name) + ".old/control")
            os.rename(folder(c, name) + ".later/control", folder(c, name) + ".old/control")
        time.sleep(33)  # the rows are written to disk every 30 s
        need(c.run("local", "down").returncode == 0, "local down fails")
        put_back(c, east + west)
        if CONTROL:
            for name in c.names("east", "row"):
                shutil.rmtree(folder(c, name))
        refill = c.run("refill", "--dc", "west", "--from-stopped", timeout=150)
        say("refill exits with %d: %s" % (refill.returncode, refill.stderr.strip()[-200:]))
        need(refill.returncode == 0, "the refill fails")
        say("the east answers", detail(c.get("/v1/restaurants/7/counters")))
        c.save([delete(1, 10, 1)] + [checkin(1, id) for id in range(11, 21)])
        right = list(range(11, 21))
        need(until(lambda: posts(c, WEST) == right, 30), "the west shows %s" % posts(c, WEST))
        time.sleep(4)
        need(until(lambda: posts(c, EAST), 40), "the east answers " + detail(c.get("/v1/users/1/posts")))
        say("the east serves from the", c.get("/v1/users/1/posts")[2].get("Feedshift-Store"), "store")
        shown, ready = posts(c, EAST), c.get("/readyz")[0]
        first = [c.get("/v1/users/1/posts/1", gateway)[0] for gateway in (EAST, WEST)]
        counts = [likes(c, gateway) for gateway in (EAST, WEST)]
    return (
        shown == right and counts == [5, 5],
        "the east (/readyz %d) lacks the saved posts %s; the deleted post 1 gets %d there and %d in the west; its 5 likes count as %s in the east and %s in the west"
        % (ready, sorted(set(right) - set(shown)), *first, *counts),
    )


run(main)
