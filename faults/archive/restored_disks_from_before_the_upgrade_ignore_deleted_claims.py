"""Disks are backed up before an upgrade from 0.9.0, and restored after it. The operator deletes the archive's claims, as docs/archive.md says.
The nodes then take themselves for a copy, and the purge gives the same advice again.

Right: the purge ends. Control: the backup is taken after the upgrade. OLD_FEEDSHIFT may name a built launcher of 0.9.0.
"""

import contextlib
import glob
import os
import shutil
import signal
import time

from erasure_lib import Archived, deletes, said, secrets
from fs import until
from operator_lib import main, say
from pairs_lib import EAST, ONE, need, put_back, snapshot, start_all
from release_lib import built
from restore_lib import restart_in_turn


def body(bin, control):
    earlier = contextlib.nullcontext(os.environ["OLD_FEEDSHIFT"]) if "OLD_FEEDSHIFT" in os.environ else built("18468e4a")
    with earlier as old, Archived(old, EAST, *ONE) as c:

        def claims():
            return sorted(os.path.basename(path) for path in glob.glob(c.archive + "/*/claims-of-*/*"))

        posts = secrets(10)
        c.save(posts + deletes(posts), "e1")
        time.sleep(2)
        if not control:
            snapshot(c, c.names(), "backup")
        c.bin = bin
        restart_in_turn(c, c.names())
        need(until(lambda: set(c.names()) <= set(claims()), 100), "no claims after the upgrade")
        if control:
            snapshot(c, c.names(), "backup")
        time.sleep(11)
        c.stop(*c.names(), how=signal.SIGTERM)
        put_back(c, c.names(), "backup")
        start_all(c, c.names())
        c.await_ready()
        say("first purge:", said(c.run("purge", "--wait", "--patience", "8")))
        shutil.rmtree(glob.glob(c.archive + "/*/claims-of-east")[0])
        time.sleep(8)
        say(claims())
        purge = c.run("purge", "--wait", "--patience", "8")
        if purge.returncode:
            shutil.rmtree(glob.glob(c.archive + "/*/claims-of-east")[0])
            time.sleep(5)
            say("after a second deletion:", said(c.run("purge", "--wait", "--patience", "8")))
        return purge.returncode == 0, "after the claims were deleted, the purge gave %s" % said(purge)


main(body)
