"""A list node keeps an abandoned history if control's last record looks the same in both, and shows a deleted post.

The west's disks are copied while it is stopped. It starts again and saves a delete. Later it is started on the copies during a partition,
is vouched for, takes one write, and stops when the link returns. Its newest disks are put back, as the runbook says.
Control's record for "one more event" has the same index, term and bytes in both histories, so the list node, which kept running, is told
that control has all that it has seen. It stands at the same positions, so no step compares a checksum.
Right: the west shows what the east shows.

control: the west takes two writes on the old disks, so that control's last records differ.
"""

import os
import re
import shutil
import struct
import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, delete, detail, folder, need, posts, run, say, start


def start_west(c):
    """Gives the terms of control's records. Restarts race for their terms, and the two histories must draw the same."""
    first = c.names("west", "control")
    joins = lambda: [re.findall(r"group -1 on node \d+ is current at entry \d+ in term (\d+)", c.log(name)) for name in first]
    before = joins()
    start(c, first)
    need(until(lambda: all(len(now) > len(then) for now, then in zip(joins(), before)), 60), "control does not start")
    start(c, [name for name in c.names("west") if name not in first])
    need(until(lambda: c.run("vouch", "--dc", "west").returncode == 0, 90), "vouch fails")
    need(until(lambda: c.get("/v1/users/1/posts", WEST)[0] == 200, 60), "the west does not serve")
    time.sleep(6)  # the preferred leaders take over
    with open(os.path.join(folder(c, first[0]), "control", "raft", "%020d.log" % 1), "rb") as segment:
        records, at, terms = segment.read(), 12, []
    while at + 32 <= len(records):
        length, _, term = struct.unpack_from("<iqi", records, at + 4)
        terms.append(term)
        at += 32 + max(0, length)
    return terms


def try_to_fork():
    """Gives the verdict, or None if the two histories did not draw the same terms."""
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        disks = sorted({*c.names("west", "log"), *c.names("west", "control"), *c.names("west", "row")})
        c.save([checkin(1, 1)], WEST)
        need(until(lambda: posts(c, EAST) == [1], 30), "the east does not show the first post")
        time.sleep(3)
        c.kill(*c.names("west"))
        for name in disks:
            shutil.copytree(folder(c, name), folder(c, name) + ".old")
        # With the link up, control would record one more thing about the east than it does on the old disks.
        c.run("local", "partition")
        place = start_west(c)
        c.save([delete(1, 2, 1)], WEST)
        need(until(lambda: c.get("/v1/users/1/posts/1", WEST)[0] == 410, 30), "the west does not show the delete")
        c.run("local", "heal")
        need(until(lambda: posts(c, EAST) == [] == posts(c, WEST), 30), "the delete is not shown")

        c.run("local", "partition")
        for attempt in range(3):
            c.kill(*c.names("west"))
            for name in disks:
                shutil.rmtree(folder(c, name)) if attempt else os.rename(folder(c, name), folder(c, name) + ".newest")
                shutil.copytree(folder(c, name) + ".old", folder(c, name))
            say("starting on the old disks")
            if start_west(c) == place:
                break
        else:
            return None
        for id in (101, 102) if CONTROL else (101,):
            c.save([checkin(1, id)], WEST)
            time.sleep(2)
        c.run("local", "heal")
        need(until(lambda: "has stopped" in str(c.get("/v1/users/1/posts", WEST)[1]), 60), "the west does not stop")
        say("the west says", detail(c.get("/v1/users/1/posts", WEST)))

        c.kill(*disks)
        for name in disks:
            shutil.rmtree(folder(c, name))
            os.rename(folder(c, name) + ".newest", folder(c, name))
        start(c, disks)
        shown = need(until(lambda: (lambda got: got is not None and [got])(posts(c, WEST)), 90, 0.02), "the west does not go on")[0]
        say("its first answer has the posts", shown)
        c.save([checkin(2, 1)], EAST)
        time.sleep(10)
        need(until(lambda: posts(c, WEST) is not None, 30), "the west does not serve")
        west, east, ready = posts(c, WEST), posts(c, EAST), c.get("/readyz", WEST)[0]
        first = [c.get("/v1/users/1/posts/1", gateway)[0] for gateway in (WEST, EAST)]
        restarts = {name: c.log(name).count("control lacks records") for name in c.names("west") if name not in disks}
        say("restarts for another history:", restarts)
    need(east == [], "the east shows %s" % east)
    return (
        shown == west == east,
        "user 1 has the posts %s at first and then %s in the west (/readyz %d) and %s in the east; the deleted post 1 gets %d and %d"
        % (shown, west, ready, east, *first),
    )


def main():
    # The first history may have drawn terms that seldom come again, so a new cluster draws both anew.
    for _ in range(6):
        if outcome := try_to_fork():
            return outcome
    need(False, "control never drew the same term")


run(main)
