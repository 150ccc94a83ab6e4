"""A cluster of 0.9.0 with an archive is stopped, and an upgrade is rehearsed on copies of its data folders. The archive has no claims, so the copy makes them.
Posts are deleted and purged in the copy only. The original is then upgraded, and has lost them.

Right: it keeps them, and its own purge ends after its claim. Control: the copy is not purged. OLD_FEEDSHIFT may name a built launcher of 0.9.0.
"""

import contextlib
import glob
import os
import shutil
import signal

from erasure_lib import SECRET, Archived, claim, data, deletes, holders, said, secrets
from fs import until
from operator_lib import main, say
from pairs_lib import EAST, ONE, need, start_all
from release_lib import built
from restore_lib import fill_log


def body(bin, control):
    earlier = contextlib.nullcontext(os.environ["OLD_FEEDSHIFT"]) if "OLD_FEEDSHIFT" in os.environ else built("18468e4a")
    with earlier as old, Archived(old, EAST, *ONE) as c:

        def upgrade(change):
            c.stop(*c.names(), how=signal.SIGTERM)
            change()
            c.bin = bin
            start_all(c, c.names())
            c.await_ready()

        def put_a_copy_in():
            os.rename(data(c), data(c) + "-original")
            shutil.copytree(data(c) + "-original", data(c))

        def put_the_original_back():
            shutil.rmtree(data(c))
            os.rename(data(c) + "-original", data(c))

        posts = secrets(10, first=100)
        c.save(posts, "e1")
        fill_log(c, 46, rounds=0)
        need(until(lambda: not glob.glob(data(c) + "/*/log-0/raft/*00001.log"), 90), "the first segments were not archived")

        upgrade(put_a_copy_in)
        c.save(deletes(posts), "e1")
        if not control:
            say("the copy's purge:", said(c.run("purge", "--wait", "--patience", "8")))

        upgrade(put_the_original_back)
        kept = c.must("export").stdout.count(SECRET)
        claim(c, "east")
        c.save(deletes(posts), "e1")
        purge = c.run("purge", "--wait", timeout=150)
        is_purged = purge.returncode == 0 and not holders(c.archive)
        return kept == len(posts) and is_purged, "the original's export has %d of its %d texts; its own purge: %s" % (kept, len(posts), said(purge))


main(body)
