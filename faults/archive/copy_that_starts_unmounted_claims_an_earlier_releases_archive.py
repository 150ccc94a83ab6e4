"""An upgrade of a 0.9.0 cluster is rehearsed on copies of its data folders, while the original runs on. The copy starts before the archive
is mounted, and its operator claims the empty folder. After the mount it carries that ownership over to the original's archive, and its purge destroys
the original's posts.

Right: the original keeps its posts. Control: the archive is mounted before the copy starts. Needs the right to mount.
OLD_FEEDSHIFT may name a built launcher of 0.9.0.
"""

import contextlib
import glob
import os
import shutil
import signal
import subprocess
import threading
import time

from erasure_lib import SECRET, Archived, claim, data, deletes, holders, owners, said, secrets
from fs import until
from operator_lib import Deployed, main, say
from pairs_lib import EAST, ONE, need, start_all
from release_lib import built
from restore_lib import fill_log


class Copy(Deployed):
    """Copies of a stopped cluster's folders, on other ports, with a mount point for the archive."""

    def __init__(self, bin, original):
        super().__init__(bin, [])
        self.point = self.top + "/archive"
        os.mkdir(self.point)
        shutil.copytree(data(original), data(self))
        shutil.copytree(os.path.dirname(original.config), os.path.dirname(self.config))
        self.put(self.config, self.text().replace(original.top, self.top))

        def move(f):
            for n in f["nodes"]:
                n["port"] += 5
                if n.get("url"):
                    n["url"] = n["url"].replace(":%d" % (original.port + 1000), ":%d" % (original.port + 1005))

        self.edit(move)

    def __enter__(self):
        self.spread()
        threading.Thread(target=self.supervise, daemon=True).start()
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", "-l", self.point], stderr=subprocess.DEVNULL)
        super().__exit__()


def body(bin, control):
    earlier = contextlib.nullcontext(os.environ["OLD_FEEDSHIFT"]) if "OLD_FEEDSHIFT" in os.environ else built("18468e4a")
    with earlier as old, Archived(old, EAST, *ONE) as c:
        posts = secrets(10, first=100)
        c.save(posts, "e1")
        fill_log(c, 46, rounds=0)
        need(until(lambda: not glob.glob(data(c) + "/*/log-0/raft/*00001.log"), 90), "the first segments were not archived")
        c.stop(*c.names(), how=signal.SIGTERM)
        with Copy(bin, c) as copy:

            def mount():
                subprocess.run(["mount", "--bind", c.archive, copy.point], check=True)

            start_all(c, c.names())
            c.await_ready()
            if control:
                mount()
            start_all(copy, copy.names())
            if not control:
                claim(copy, "east")
                say("in the empty folder:", owners(copy.point))
                mount()
            copy.await_ready()
            time.sleep(12)
            say("in the original's archive:", owners(copy.point))
            copy.save(deletes(posts), "e1")
            say("the copy's purge:", said(copy.run("purge", "--wait", "--patience", "8", timeout=60)))
        kept = c.must("export").stdout.count(SECRET)
        return kept == len(posts), "the original's export has %d of its %d texts, and %d objects hold them" % (kept, len(posts), len(holders(c.archive)))


if __name__ == "__main__":
    main(body)
