"""A stopped local cluster with an archive is copied with `cp -a`, and the copy is started with `local up`, as for a drill or a test.
A post is deleted in the copy only, and the copy is purged. The original, which never had that delete, then loses the post for good.

Control: the copy deletes the post too, but is not purged.
"""

import glob
import os
import subprocess
import time

from backup_lib import edit_cluster_file, must
from erasure_lib import said
from fs import Cluster, checkin, until
from operator_lib import SetUp, main, say

TEXT = "The best ramen in town, and nobody has deleted this"


def body(bin, control):
    with Cluster(bin, "--shards", "1", "--partitions", "1", env={"FEEDSHIFT_JAVA_OPTS": "-XX:TieredStopAtLevel=1"}) as c:
        c.save([checkin(1, 1, text=TEXT), checkin(1, 2, text="another post")])
        for batch in range(40):
            c.save(
                [
                    dict(id=20 * batch + i + 1, actor=6, time=checkin(6, 1)["time"], type="edit", post={"author": 6, "id": 0}, text="x" * 30000)
                    for i in range(20)
                ]
            )
        must(c.run("local", "down"))
        archive = os.path.join(c.top, "archive")
        os.mkdir(archive)
        edit_cluster_file(c, archive={dc: {"local_mb": 16, "folder": archive} for dc in ("east", "west")})
        c.up()
        for batch in range(40, 46):
            c.save(
                [
                    dict(id=20 * batch + i + 1, actor=6, time=checkin(6, 1)["time"], type="edit", post={"author": 6, "id": 0}, text="x" * 30000)
                    for i in range(20)
                ]
            )
        if not until(lambda: not glob.glob(c.dir + "/data/*/log-0/raft/*00001.log"), 60):
            raise SetUp("the first segments were not archived")
        must(c.run("local", "down"))

        subprocess.run(["cp", "-a", c.dir, c.dir + "-copy"], check=True)
        copy = Cluster(bin, dir=c.dir + "-copy", env=c.env)
        try:
            first = copy.run("local", "up", env=c.env, timeout=320)
            if "copy the archive too" in first.stderr:
                subprocess.run(["cp", "-a", archive, archive + "-copy"], check=True)
                edit_cluster_file(copy, archive={dc: {"local_mb": 16, "folder": archive + "-copy"} for dc in ("east", "west")})
                copy.up()
                for dc in "east", "west":
                    must(copy.run("archive", "claim", "--dc", dc))
            copy.up()
            copy.save([dict(id=3, actor=1, time=checkin(1, 3)["time"], type="delete", post={"author": 1, "id": 1})])
            if not control:
                say("the copy's purge:", said(must(copy.run("purge", "--wait"))))
        finally:
            copy.run("local", "down")

        c.up()
        time.sleep(3)
        saw, right = [], True
        for dc in "east", "west":
            status, page, _ = c.get("/v1/users/1/posts", dc + "-gateway-1")
            ids = [entry["id"] for entry in page["entries"]] if status == 200 else page
            single = c.get("/v1/users/1/posts/1", dc + "-gateway-1")
            export = must(c.run("export", "--dc", dc)).stdout
            say(dc, [line.rstrip(" \t}")[:140] for line in export.splitlines() if '"actor":"1"' in line])
            right &= ids == ["2", "1"] and single[0] == 200 and TEXT in export
            saw.append("%s: page %d %s, the post gets %d, the export %s its text" % (dc, status, ids, single[0], "has" if TEXT in export else "LACKS"))
        return right, "the original never had a delete; " + "; ".join(saw)


main(body)
