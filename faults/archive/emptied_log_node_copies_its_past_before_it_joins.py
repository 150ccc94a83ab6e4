"""A log node with an archive loses its disk. It must rejoin its group without uploading its past again, since the group has no spare
replica meanwhile. A second node then dies, and the side must still know its oldest events. With `control` the node keeps its disk.

Further arguments are the sizes of the history at which the node is emptied, in MB. It prints the time that each return takes.
"""

import datetime
import os
import re
import shutil
import sys
import time

from fs import T0, until
from operator_lib import Deployed, SetUp, main, say

HOSTS = [
    "%s%d %s 1 %s" % (dc[0], i + 1, dc, roles)
    for dc in ("east", "west")
    for i, roles in enumerate(["gateway,list", "log,control,row", "log,control,row", "log,control,row"])
]
SIZES_MB = [int(word) for word in sys.argv[2:] if word.isdigit()] or [60]
EVENTS_PER_MB = 1000


class Archiving(Deployed):
    def plan(self):
        super().plan()
        folder = os.path.join(self.top, "archive")
        os.mkdir(folder)
        self.edit(lambda file: file.update(archive={"east": {"local_mb": 16, "folder": folder}}))


def edits(megabyte):
    """They all edit the same few posts, so the history grows and the live data does not."""
    ids = range(megabyte * EVENTS_PER_MB + 1, (megabyte + 1) * EVENTS_PER_MB + 1)
    return [{"id": id, "actor": id % 50, "time": T0 + id, "type": "edit", "post": {"author": id % 50, "id": 0}, "text": "x" * 980} for id in ids]


def logged_at(log, words):
    return datetime.datetime.fromisoformat(re.search(r"^(\S+) .*" + words, log, re.M)[1]).timestamp()


def body(bin, control):
    with Archiving(bin, HOSTS, "--shards", "2", "--partitions", "1", "--no-tls") as c:
        written = 0
        for size in SIZES_MB:
            for megabyte in range(written, size):
                c.save(edits(megabyte), "e1")
            written = size
            if not until(lambda: max(c.metric("e4", "feedshift_raft_local_bytes").values()) < 16e6, 60):
                raise SetUp("the log is not archived")
            c.stop("e4")
            if not control:
                shutil.rmtree(c.node("e4")["data_dir"])
            before = len(c.log("e4"))
            c.start("e4")
            c.await_ready(["e4"], 180)
            time.sleep(1)
            log = c.log("e4")[before:]
            start, joined, ready = (logged_at(log, words) for words in ("Starting e4", "Raft group 0 .* is current", "e4 is ready"))
            uploaded = c.metric("e4", "feedshift_archive_bytes_total").get('{direction="up"}', 0) / 1e6
            say("with %d MB: in its group after %.1f s, ready after %.1f s, %.0f MB uploaded" % (size, joined - start, ready - start, uploaded))
        c.stop("e2")
        time.sleep(5)
        again = c.call("e1", "POST", "/v1/events", edits(0))[1]
        is_right = uploaded < 16 and again == {"saved": 0, "duplicates": EVENTS_PER_MB}
        return is_right, "it uploaded %.0f of %d MB, and the first events sent again give %s" % (uploaded, written, again)


main(body)
