"""After a restore into a cluster with another number of partitions, a session whose write is not in the backup gets no 409.
It counts as damaged: a read gets 400, and a write drops it in silence, so the next read gets a plain 200 without the lost post.
control: the new cluster has as many partitions as the old one."""

import os
import shutil

from backup_lib import CONTROL, must, set_up
from clients_lib import warm
from fs import Cluster, checkin, launcher, until, verdict

HEADER = "Feedshift-Session"
SMALL = ("--memory-gb", "4.5", "--shards", "4", "--partitions")


def write(c, user, id, session=None):
    status, _, headers = c.post([checkin(user, id)], headers=session and {HEADER: session})
    if status != 200:
        raise RuntimeError("a write got %d" % status)
    return headers[HEADER]


def read(c, user, session):
    status, page, _ = until(lambda: (a := c.get("/v1/users/%d/feed" % user, headers={HEADER: session}))[0] != 503 and a, 15)
    return "200 with posts %s" % [e["id"] for e in page["entries"]] if status == 200 else str(status)


with set_up(), Cluster(launcher(), *SMALL, "1") as c:
    warm(c)
    backup = os.path.join(c.top, "backup.ndjson")
    must(c.run("export", "--output", backup))
    reads_first, writes_first = write(c, 51, 1), write(c, 52, 1)
    c.run("local", "down")
    shutil.rmtree(c.dir)
    c.flags = (*SMALL, "1" if CONTROL else "2")
    c.up()
    must(c.run("import", backup))
    got = [read(c, 51, reads_first), read(c, 52, write(c, 52, 2, writes_first))]
verdict(
    got == ["409"] * 2,
    "of two sessions whose post 1 the restore lost, the one that read first got %s, and the one that wrote first got %s; 409 is due" % tuple(got),
)
