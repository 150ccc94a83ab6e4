"""A drill runs on copies of a cluster's disks. Its west has a copy of the archive, mounted at the usual path, so the operator claims that copy,
as docs/archive.md says. Its east still has the original's archive, which nobody claims. The copy's west vouches for its east, which then owns that too.
Posts are deleted and purged in the copy only. The original then deletes them for good, in both data centers.

Right: the original keeps its posts. Control: the west's copy of the archive has another path.
"""

import glob
import os
import shutil
import signal
import time

from erasure_lib import SECRET, claim, data, deletes, said, secrets
from fs import until
from operator_lib import Deployed, main, say
from pairs_lib import EAST, ONE, WEST, need
from restore_lib import fill_log


class TwoArchives(Deployed):
    def plan(self):
        super().plan()
        self.archives = {dc: os.path.join(self.top, "archive-" + dc) for dc in ("east", "west")}
        for path in self.archives.values():
            os.mkdir(path)
        self.use(self.archives)

    def use(self, archives):
        self.edit(lambda file: file.update(archive={dc: {"local_mb": 16, "folder": path} for dc, path in archives.items()}))


def body(bin, control):
    with TwoArchives(bin, EAST + WEST, *ONE) as c:
        west = c.archives["west"]

        def restart(change):
            c.stop(*c.names(), how=signal.SIGTERM)
            change()
            c.spread()
            for name in c.names():
                c.start(name)
            c.await_ready()

        def put_a_copy_in():
            os.rename(data(c), data(c) + "-original")
            shutil.copytree(data(c) + "-original", data(c))
            os.rename(west, west + "-original")
            copy = west + "-copy" if control else west
            shutil.copytree(west + "-original", copy)
            c.use(dict(c.archives, west=copy))

        def put_the_original_back():
            for path in data(c), west:
                shutil.rmtree(path, ignore_errors=True)
                os.rename(path + "-original", path)
            c.use(c.archives)

        def shown():
            return [sum(len(c.get(gateway, "/v1/users/%d/posts" % post["actor"])[1]["entries"]) for post in posts) for gateway in ("e1", "w1")]

        posts = secrets(10, first=100)
        c.save(posts, "e1")
        fill_log(c, 46, rounds=0)
        need(until(lambda: not glob.glob(data(c) + "/e*/log-0/raft/*00001.log"), 90), "the first segments were not archived")

        restart(put_a_copy_in)
        claim(c, "west")
        c.save(deletes(posts), "e1")
        say("the copy's purge:", said(c.run("purge", "--wait", "--patience", "8")))

        restart(put_the_original_back)
        kept = c.must("export").stdout.count(SECRET)
        time.sleep(4)
        left = shown()
        return [kept, *left] == [len(posts)] * 3, "of the original's %d posts, its export has %d, its east shows %d and its west %d" % (len(posts), kept, *left)


main(body)
