"""A cluster of 0.9.3 with an archive loses its west, and abandons it. The east is upgraded. The west is then refilled on new, empty disks.
Its log nodes take themselves for a copy, although they reach three owners in the east. They never erase their archive, and a purge never ends.

Right: once both sides are claimed, the purge ends. Control: the west keeps its disks.
"""

import shutil

from erasure_lib import Archived, claim, deletes, said, secrets
from operator_lib import main
from pairs_lib import EAST, ONE, WEST, start_all
from release_lib import LAST_RELEASE, built
from restore_lib import restart_in_turn


def body(bin, control):
    with built(LAST_RELEASE) as old, Archived(old, EAST + WEST, *ONE) as c:
        east, west, posts = c.names("east"), c.names("west"), secrets(10)
        c.save(posts, "e1")
        c.stop(*west)
        c.must("abandon", "--dc", "west")
        c.bin = bin
        restart_in_turn(c, east)
        claim(c, "east")
        for name in [] if control else west:
            shutil.rmtree(c.node(name)["data_dir"])
        start_all(c, west)
        c.must("refill", "--dc", "west")
        c.save(deletes(posts), "e1")
        claim(c, "west")
        purge = c.run("purge", "--wait", "--patience", "8")
        return purge.returncode == 0, "the purge gave %s; archive_unclaimed of w1 is %s" % (said(purge), c.metric("w1", "feedshift_archive_unclaimed"))


main(body)
