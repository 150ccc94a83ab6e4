"""While a mounted archive hangs, no deleted text is erased from the log nodes' own disks.

Promise (docs/erasure.md): "The local files do not wait for a slow or failed archive."
Trigger: the archive's mount hangs (here by fsfreeze) while a segment is due for upload. Posts are deleted, and a purge is ordered. A purge stands for
the routine pass, which takes the same step but is days away.
Right: the texts leave the local log files. The purge itself may go on waiting for the archive.
Control: the archive fails at once, in place of hanging. It needs the right to mount a loop device.
"""

import os
import subprocess
import time

from erasure_lib import deletes, holders, secrets
from fs import T0, until
from operator_lib import Deployed, main, say
from pairs_lib import EAST, ONE, need
from restore_lib import Disk


class Mounted(Deployed):
    def plan(self):
        super().plan()
        self.disk = Disk(self.top + "/mount", 400)
        self.archive = self.disk.folder + "/archive"
        os.mkdir(self.archive)
        self.edit(lambda file: file.update(archive={"east": {"local_mb": 16, "folder": self.archive}}))

    def __exit__(self, *_):
        subprocess.run(["fsfreeze", "-u", self.disk.folder], stderr=subprocess.DEVNULL)
        subprocess.run(["umount", "-l", self.disk.folder])
        super().__exit__()


def fill(c, first, last):
    for start in range(first, last, 20):
        c.save([dict(id=id, actor=99, time=T0, type="edit", post={"author": 99, "id": 0}, text="x" * 30000) for id in range(start, start + 20)], "e1")


def body(bin, control):
    with Mounted(bin, EAST, *ONE) as c:
        fill(c, 0, 600)
        need(until(lambda: all(c.metric(n, "feedshift_archive_bytes_total").get('{direction="up"}', 0) > 2**20 for n in c.names()), 60), "nothing is archived")
        if control:
            os.rename(c.archive, c.archive + ".away")
        else:
            subprocess.run(["fsfreeze", "-f", c.disk.folder], check=True)
        fill(c, 600, 800)
        c.save(secrets(), "e1")
        c.save(deletes(secrets()), "e1")

        def left():
            return [name + "/" + file for name in c.names() for file in holders(c.node(name)["data_dir"] + "/log-0/raft")]

        need(len(left()) >= 2, "the texts are not in the logs")
        time.sleep(3)
        need(until(lambda: c.call("e1", "POST", "/v1/admin/purge/start", {})[0] == 202, 30), "no purge")
        began = time.time()
        right = until(lambda: c.get("e1", "/v1/admin/purge") and not left(), 120, 1)
        saw = "%.0f s after the order, the deleted texts are in %s" % (time.time() - began, left() or "no local log file")
        say("the status:", c.get("e1", "/v1/admin/purge")[1])
        if not control:
            subprocess.run(["fsfreeze", "-u", c.disk.folder], check=True)
            began = time.time()
            say("after the thaw, they are", "gone" if until(lambda: not left(), 40) else "still there", "in %.0f s" % (time.time() - began))
        return right, saw


main(body)
