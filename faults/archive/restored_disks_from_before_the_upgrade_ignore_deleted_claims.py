"""Disks are backed up before an upgrade from 0.9.0, and restored after it. The operator claims the archive, as docs/archive.md says.
The nodes then take themselves for a copy, and the purge gives the same advice again.

Right: the purge ends. Control: the backup is taken after the upgrade. OLD_FEEDSHIFT may name a built launcher of 0.9.0.
"""

import contextlib
import os
import signal
import time

from erasure_lib import Archived, claim, deletes, said, secrets
from operator_lib import main, say
from pairs_lib import EAST, ONE, put_back, snapshot, start_all
from release_lib import built, upgrade_stopped


def body(bin, control):
    earlier = contextlib.nullcontext(os.environ["OLD_FEEDSHIFT"]) if "OLD_FEEDSHIFT" in os.environ else built("18468e4a")
    with earlier as old, Archived(old, EAST, *ONE) as c:
        posts = secrets(10)
        c.save(posts + deletes(posts), "e1")
        time.sleep(2)
        if not control:
            snapshot(c, c.names(), "backup")
        upgrade_stopped(c, bin)
        claim(c, "east")
        if control:
            snapshot(c, c.names(), "backup")
        c.stop(*c.names(), how=signal.SIGTERM)
        put_back(c, c.names(), "backup")
        start_all(c, c.names())
        c.await_ready()
        say("first purge:", said(c.run("purge", "--wait", "--patience", "8")))
        claim(c, "east")
        purge = c.run("purge", "--wait", "--patience", "8")
        return purge.returncode == 0, "after the claim, the purge gave %s" % said(purge)


main(body)
