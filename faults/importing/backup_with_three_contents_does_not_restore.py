"""A whole backup does not restore whole if three contents of one identity count.

During a partition, the east restores a pair of rivals, and the west accepts a third content. All three count on both sides, and
the export holds them. Its import into a new cluster refuses one, and the counters differ.
With `control`, no third content is sent.
"""

import os
import tempfile

from fs import T0, Cluster, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, need, run


def likes(c, gateway=EAST):
    status, body, _ = c.get("/v1/users/1/counters", gateway)
    return body["likes"] if status == 200 else None


def main():
    like = lambda post: {"id": 5, "actor": 1, "time": T0, "type": "like", "post": {"author": 2, "id": post}}
    with tempfile.TemporaryDirectory() as desk:
        backup = os.path.join(desk, "events.ndjson")
        with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
            c.run("local", "partition")
            need(until(lambda: c.call("POST", "/v1/admin/restore", [like(1), like(2)])[0] == 200, 20), "the pair is not restored")
            if not CONTROL:
                c.save([like(3)], WEST)
            c.run("local", "heal")
            counted = 2 if CONTROL else 3
            need(until(lambda: likes(c) == counted == likes(c, WEST), 30), "the sides count %s and %s" % (likes(c), likes(c, WEST)))
            need(c.run("export", "--output", backup).returncode == 0, "the export fails")
        with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
            loaded = c.run("import", backup)
            until(lambda: likes(c) == counted, 6)
            restored = likes(c)
    return loaded.returncode == 0 and restored == counted, "the cluster counted %d likes; import exits with %d (%s), and the restored one counts %s" % (
        counted,
        loaded.returncode,
        " ".join((loaded.stdout + loaded.stderr).split())[-160:],
        restored,
    )


run(main)
