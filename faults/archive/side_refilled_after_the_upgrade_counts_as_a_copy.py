"""A cluster of 0.9.0 with an archive loses its west, and abandons it. The east is upgraded. The west is then refilled on new, empty disks.
Its log nodes take themselves for a copy, although they reach three owners in the east. They never erase their archive, and a purge never ends.

Right: once both sides are claimed, the purge ends. Control: the west keeps its disks. OLD_FEEDSHIFT may name a built launcher of 0.9.0.
"""

import contextlib
import os
import shutil

from erasure_lib import Archived, claim, deletes, said, secrets
from operator_lib import main
from pairs_lib import EAST, ONE, WEST, start_all
from release_lib import built, upgrade_stopped


def body(bin, control):
    earlier = contextlib.nullcontext(os.environ["OLD_FEEDSHIFT"]) if "OLD_FEEDSHIFT" in os.environ else built("18468e4a")
    with earlier as old, Archived(old, EAST + WEST, *ONE) as c:
        east, west, posts = c.names("east"), c.names("west"), secrets(10)
        c.save(posts, "e1")
        c.stop(*west)
        c.must("abandon", "--dc", "west")
        upgrade_stopped(c, bin, east)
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
