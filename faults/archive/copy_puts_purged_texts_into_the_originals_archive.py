"""A cluster's disks are copied. It then deletes and purges some posts. A drill runs on the copies, without a claim, and takes some writes.
It uploads its unerased segments among the original's objects. The drill is deleted, and the original says that its purge is done and nothing waits.

Right: the original's archive has no purged text, or the original says so. Control: the drill takes no writes.
"""

import glob
import os
import shutil
import signal
import time

from erasure_lib import Archived, claim, data, deletes, holders, secrets
from fs import until
from operator_lib import main
from pairs_lib import EAST, ONE, need, start_all
from restore_lib import fill_log


def body(bin, control):
    with Archived(bin, EAST, *ONE) as c:

        def restart(change):
            c.stop(*c.names(), how=signal.SIGTERM)
            change()
            start_all(c, c.names())
            c.await_ready()

        def put_the_copy_in():
            os.rename(data(c), data(c) + "-original")
            os.rename(data(c) + "-copy", data(c))

        def put_the_original_back():
            shutil.rmtree(data(c))
            os.rename(data(c) + "-original", data(c))

        posts = secrets(10, first=100)
        c.save(posts, "e1")
        restart(lambda: shutil.copytree(data(c), data(c) + "-copy"))
        claim(c, "east")
        c.save(deletes(posts), "e1")
        c.must("purge", "--wait")
        need(not holders(c.archive), "the purge left texts")

        restart(put_the_copy_in)
        if not control:
            fill_log(c, 46, rounds=0)
            until(lambda: not glob.glob(data(c) + "/*/log-0/raft/*00001.log"), 40)

        restart(put_the_original_back)
        claim(c, "east")
        time.sleep(10)
        state, waiting = c.get("e1", "/v1/admin/purge")[1]["state"], c.get("e1", "/v1/admin/erasures/100")[1]["waiting"]
        left = holders(c.archive)
        return not left or state != "done", "the purge is %s, %d posts wait, and %d objects hold the text: %s" % (state, waiting, len(left), left[:1])


main(body)
