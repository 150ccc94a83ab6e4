"""A cluster goes back to disks from before a delete, whose post and three edits are erased in the archive. A full export is taken, and then one with `--since`.
Release 0.9.3 wrote the implied delete in both.

Right: the two pieces hold each event once, and the first imports by itself, with the post deleted. Control: the disks are not put back.
"""

import collections
import glob
import json
import os
import signal
import subprocess

from apps_lib import Dev
from erasure_lib import SECRET, Archived, claim, data, deletes
from fs import T0, checkin, until
from operator_lib import main
from pairs_lib import EAST, ONE, need, put_back, snapshot, start_all
from restore_lib import fill_log


def body(bin, control):
    with Archived(bin, EAST, *ONE) as c:

        def restart(change):
            c.stop(*c.names(), how=signal.SIGTERM)
            change(c, c.names(), "old")
            start_all(c, c.names())
            c.await_ready()

        post = checkin(100, 1, text=SECRET)
        c.save([post] + [dict(id=id, actor=100, time=T0 + id, type="edit", post={"author": 100, "id": 1}, text=SECRET) for id in (2, 3, 4)], "e1")
        fill_log(c, 46, rounds=0)
        need(until(lambda: not glob.glob(data(c) + "/*/log-0/raft/*00001.log"), 90), "the first segments were not archived")
        c.must("purge", "--wait")  # saves the rows, so that no row node reads the archive before the export does
        restart(snapshot)
        claim(c, "east")
        c.save(deletes([post]), "e1")
        c.must("purge", "--wait")
        if not control:
            restart(put_back)

        full, rest = (os.path.join(c.top, name) for name in ("full.ndjson", "rest.ndjson"))
        c.must("export", "--output", full)
        c.must("export", "--output", rest, "--since", full)
        counts = collections.Counter()
        for piece in full, rest:
            with open(piece) as lines:
                counts[piece] = sum(json.loads(line)["type"] == "delete" for line in lines if line.strip())
        said = "the post's delete is %d times in the full export, and %d times in the next piece" % (counts[full], counts[rest])
        with Dev(bin, c.top, "--dir", c.top + "/new") as dev:
            alone = subprocess.run([bin, "import", full, "--dir", c.top + "/new"], capture_output=True, text=True, timeout=120)
            status = dev.get("/v1/users/100/posts/1?viewer=100")[0]
        said += "; the first alone imports with %d %s, and its post gives %d" % (alone.returncode, alone.stderr.strip(), status)
        return counts.total() == 1 and alone.returncode == 0 and status == 410, said


main(body)
