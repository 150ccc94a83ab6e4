"""A cluster of 0.9.0 takes posts with 63-bit ids and texts of 4 to 7 bytes. It is upgraded, and the posts are deleted and purged. The texts stay in the log.

Right: no file holds them, and a node that has copied the erased log still knows each post. Control: the ids are short. OLD_FEEDSHIFT may name a built launcher of 0.9.0.
"""

import contextlib
import json
import os
import shutil

from erasure_lib import data, deletes, holders, said
from fs import T0
from operator_lib import Deployed, main
from pairs_lib import EAST, ROW, WEST, write
from release_lib import built, upgrade_stopped

TEXTS = ["~P1N", "~B0b!", "~Lied?", "~Al lie"]


def exported(c):
    """Without the white space, in which an export says when it was taken."""
    return sorted(json.dumps(json.loads(line)) for line in c.must("export").stdout.splitlines())


def body(bin, control):
    earlier = contextlib.nullcontext(os.environ["OLD_FEEDSHIFT"]) if "OLD_FEEDSHIFT" in os.environ else built("18468e4a")
    with earlier as old, Deployed(old, EAST + WEST, *ROW) as c:
        first = 1 if control else 1_800_000_000_000_000_000
        posts = [{"id": first + n, "actor": first + n, "time": T0, "type": "checkin", "restaurant": first, "text": TEXTS[n % 4]} for n in range(20)]
        write(c, "e1", posts)
        upgrade_stopped(c, bin)
        write(c, "e1", [dict(delete, time=T0 + 1) for delete in deletes(posts)])
        purge = c.run("purge", "--wait", "--patience", "10")
        before = exported(c)

        for name in ("e1", "e2", "e3"):
            c.stop(name)
            shutil.rmtree(c.node(name)["data_dir"])
            c.start(name)
            c.await_ready()
        write(c, "e1", posts)
        is_same = exported(c) == before
        left = [file for text in TEXTS for file in holders(data(c), text)]
        return purge.returncode == 0 and is_same and not left, "purge: %s; the export is the same after a resend: %s; %d files hold a text: %s" % (
            said(purge),
            is_same,
            len(left),
            left[:2],
        )


main(body)
