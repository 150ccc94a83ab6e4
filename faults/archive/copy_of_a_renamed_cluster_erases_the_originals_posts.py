"""A deployed cluster with an archive is stopped, and its data folders are renamed. Copies of them take their place, as for a drill.
Posts are deleted and purged in the copy only. The original comes back, and has lost them.

Control: the copy is not purged.
"""

import glob
import os
import shutil
import signal

from erasure_lib import SECRET, Archived, data, deletes, said, secrets
from fs import T0, until
from operator_lib import SetUp, main, say

HOSTS = ["e1 east 1 log,control,row", "e2 east 1 log,control,row", "e3 east 1 gateway,log,control,row"]
NAMES = ["e1", "e2", "e3"]


def body(bin, control):
    with Archived(bin, HOSTS, "--store", "row", "--partitions", "1", "--shards", "1", "--no-tls") as c:

        def restart(change):
            c.stop(*NAMES, how=signal.SIGTERM)
            change()
            for name in NAMES:
                c.start(name)
            c.await_ready()

        def put_a_copy_in():
            os.rename(data(c), data(c) + "-original")
            shutil.copytree(data(c) + "-original", data(c))

        def put_the_original_back():
            shutil.rmtree(data(c))
            os.rename(data(c) + "-original", data(c))

        posts = secrets(10)
        c.save(posts, "e3")
        for batch in range(46):
            c.save([dict(id=20 * batch + i, actor=99, time=T0, type="edit", post={"author": 99, "id": 0}, text="x" * 30000) for i in range(1, 21)], "e3")
        if not until(lambda: not glob.glob(data(c) + "/*/log-0/raft/*00001.log"), 60):
            raise SetUp("the first segments were not archived")

        restart(put_a_copy_in)
        c.save(deletes(posts), "e3")
        if not control:
            say("the copy's purge:", said(c.run("purge", "--wait", "--patience", "8")))

        restart(put_the_original_back)
        kept = c.must("export").stdout.count(SECRET)
        return kept == len(posts), "the original's export has %d of its %d texts" % (kept, len(posts))


main(body)
