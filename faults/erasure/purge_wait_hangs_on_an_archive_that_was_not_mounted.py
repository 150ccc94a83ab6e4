"""A log node restarts while its archive's folder is missing, as after a failed mount. `purge --wait` then waits for ever, and names no reason.

Right: it exits with 1 after --patience, and names the node. Control: the folder goes missing just after the restart.
"""

import os
import time

from erasure_lib import Archived, deletes, said, secrets
from operator_lib import main, say
from pairs_lib import EAST, ONE
from restore_lib import restart_in_turn


def body(bin, control):
    with Archived(bin, EAST, *ONE) as c:
        posts = secrets(10)
        c.save(posts + deletes(posts), "e1")
        if not control:
            os.rename(c.archive, c.archive + ".away")
        restart_in_turn(c, c.names())
        if control:
            time.sleep(3)
            os.rename(c.archive, c.archive + ".away")
        purge = c.run("purge", "--wait", "--patience", "5", timeout=40)
        say(c.get("e1", "/v1/admin/purge")[1])
        return purge.returncode == 1, "the purge gave %s%s" % (said(purge), " (124: it was ended after 40 s)" if purge.returncode == 124 else "")


main(body)
