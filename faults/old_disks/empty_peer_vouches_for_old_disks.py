"""A data center that restarts on old disks takes the word of an empty peer whose --new-cluster was refused, and serves old data.

Both sides go down. The west comes back on an old copy of its disks. The east's log nodes are started on empty folders with
--new-cluster, which is refused. The west should wait, as the runbook says it does while the other side's control is empty.
Instead it shows a deleted post and a lower counter, and acknowledges writes, although nobody has vouched for it.
With `control`, the east's empty nodes are started without --new-cluster.
"""

import os

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, by_hand, delete, detail, folder, need, posts, put_back, run, say, snapshot, start


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        east, west = c.names("east", "log"), c.names("west", "log")
        c.save([checkin(1, 1)], WEST)
        need(until(lambda: posts(c, EAST) == [1], 30), "the east does not show the post")
        snapshot(c, west)
        c.save([delete(1, 2, 1)] + [checkin(1, id) for id in range(3, 12)], WEST)
        need(until(lambda: c.checkins() == 10 == c.checkins(7, WEST), 30), "the sides do not show the events")
        c.kill(*c.names("east"), *c.names("west"))
        put_back(c, west)
        for name in east:
            os.rename(folder(c, name), folder(c, name) + ".newest")
        start(c, west + [WEST] + c.names("west", "list"))
        need(until(lambda: "vouch" in detail(c.get("/v1/users/1/posts/1", WEST)), 90), "the west does not wait at first")
        say("the west says:", detail(c.get("/v1/users/1/posts/1", WEST)))
        with by_hand(c, east, *([] if CONTROL else ["--new-cluster"])):
            word = "no member has any data" if CONTROL else "--new-cluster is refused"
            need(until(lambda: any(word in c.log(name) for name in east), 60), "the east does not say: " + word)
            until(lambda: c.get("/v1/users/1/posts/1", WEST)[0] == 200, 12)
            post, count = c.get("/v1/users/1/posts/1", WEST), c.checkins(7, WEST)
            write = c.post([checkin(1, 50)], WEST)[0]
    return post[0] != 200 and count in (
        None,
        10,
    ), "with no vouch, the deleted post gets %d in the west (Feedshift-Behind: %s), a counter that was 10 is %s, and a write gets %d" % (
        post[0],
        post[2].get("Feedshift-Behind"),
        count,
        write,
    )


run(main)
