"""A cluster of 0.9.3 with an archive is stopped for a backup of its disks, and is then upgraded node by node, with writes in between.
Later a drill puts the backup in the same folders, runs 0.9.3 on it, deletes posts and purges. It finds its old claims unchanged, and erases the original's posts.

Right: a purge in the upgraded cluster names the claim, and ends after it. The drill erases nothing. Control: the drill does not purge.
"""

import glob
import signal

from erasure_lib import SECRET, Archived, claim, data, deletes, holders, said, secrets
from fs import checkin, until
from operator_lib import main, say
from pairs_lib import EAST, ONE, need, put_back, snapshot, start_all, write
from release_lib import LAST_RELEASE, built
from restore_lib import fill_log, restart_in_turn

EARLY = "a text that the original deletes after its upgrade"


def body(bin, control):
    with built(LAST_RELEASE) as old, Archived(old, EAST, *ONE) as c:

        def restart(release, change, label):
            c.stop(*c.names(), how=signal.SIGTERM)
            change(c, c.names(), label)
            c.bin = release
            start_all(c, c.names())
            c.await_ready()

        posts, early = secrets(10, first=100), [checkin(7, 1, text=EARLY)]
        c.save(posts + early, "e1")
        fill_log(c, 46, rounds=0)
        need(until(lambda: not glob.glob(data(c) + "/*/log-0/raft/*00001.log"), 90), "the first segments were not archived")

        # Each node's backup is taken as it stops for its upgrade, so the old release renews no claim after it.
        c.bin = bin
        for number, name in enumerate(c.names()):
            c.stop(name, how=signal.SIGTERM)
            snapshot(c, [name], "backup")
            c.start(name)
            c.await_ready()
            write(c, "e1", [checkin(8, number + 1, text="in the upgrade")])
        c.save(deletes(early), "e1")
        waiting = c.run("purge", "--wait", "--patience", "8")
        is_named = waiting.returncode == 1 and "archive claim --dc east" in waiting.stderr and bool(holders(c.archive, EARLY))
        claim(c, "east")
        restart_in_turn(c, c.names())
        purge = c.run("purge", "--wait")
        is_purged = purge.returncode == 0 and not holders(c.archive, EARLY)

        restart(bin, snapshot, "original")
        restart(old, put_back, "backup")
        c.save(deletes(posts), "e1")
        if not control:
            say("the drill's purge:", said(c.run("purge", "--wait", "--patience", "8")))
        restart(bin, put_back, "original")
        kept = c.must("export").stdout.count(SECRET)
        saw = "before the claim the purge gave %s; after it, %s; the original has %d of its %d texts" % (said(waiting), said(purge), kept, len(posts))
        return is_named and is_purged and kept == len(posts), saw


main(body)
