"""After `abandon`, the survivor's log nodes stop using their archive, and keep every new segment and identity on their disks.

Promise (docs/recovery.md): after `abandon` the survivor "goes on as if it were the only data center", and a log node keeps at most `local_mb`.
Trigger: the east has an archive. The west is gone and is abandoned. The east goes on taking writes.
Right: the log node is back near `local_mb` soon after the writes.
Control: the east is the only data center, which is what `abandon` promises.
"""

import glob
import os
import time

from erasure_lib import Archived
from fs import T0, until
from operator_lib import main
from pairs_lib import EAST, ONE, WEST, need


class Small(Archived):
    def plan(self):
        super().plan()
        self.edit(lambda file: file.update(recent_identities=100000))


def mib(pattern):
    return sum(os.path.getsize(path) for path in glob.glob(pattern, recursive=True) if os.path.isfile(path)) / 2**20


def body(bin, control):
    with Small(bin, EAST if control else EAST + WEST, *ONE) as c:
        if not control:
            c.stop(*c.names("west"))
            need(until(lambda: c.run("abandon", "--dc", "west").returncode == 0, 90), "the west is not abandoned")
        now = int(time.time() * 1000)
        for first in range(0, 2000, 20):
            c.save([dict(id=id, actor=6, time=now, type="edit", post={"author": 6, "id": 0}, text="x" * 30000) for id in range(first, first + 20)], "e1")
        for first in range(0, 600000, 1500):
            c.save([dict(id=id, actor=7 + id % 1000, time=T0 + id, type="like", post={"author": 5, "id": 1}) for id in range(first, first + 1500)], "e1")
        log = c.node("e2")["data_dir"] + "/log-0"
        right = until(lambda: mib(log + "/**") < 2 * c.local_mb, 40, 1)
        time.sleep(5)
        saw = "with local_mb %d, e2 keeps %.0f MiB (%.0f of segments, %.1f of old identities), and has archived %.0f MiB of segments and %.1f of identities"
        archived = c.archive + "/*/e2/log-0"
        return right, saw % (
            c.local_mb,
            mib(log + "/**"),
            mib(log + "/raft/*"),
            mib(log + "/**/*.times"),
            mib(archived + "/raft/*"),
            mib(archived + "/**/*.times.*"),
        )


main(body)
