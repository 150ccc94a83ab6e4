"""A sound backup does not restore if the delete of an erased post shares its identity with an event of the other data center.

The import sends erased lines before rivals, so the cluster lacks the delete, and refuses them.
Control: there is no purge.
"""

import os

from fs import T0, Cluster, checkin, launcher, until
from loss_lib import CONTROL, EAST, SMALL, WEST, need, run

TEXT = "a text that its author regrets"


def main():
    with Cluster(launcher(), *SMALL) as c:
        c.save([checkin(1, 1, text=TEXT)], WEST)
        c.run("local", "partition")
        for gateway, kind in (EAST, "like"), (WEST, "delete"):
            c.save([{"id": 2, "actor": 1, "time": T0 + 2, "type": kind, "post": {"author": 1, "id": 1}}], gateway)
        c.run("local", "heal")
        need(until(lambda: c.get("/v1/users/1/posts/1")[0] in (404, 410) and c.run("export").returncode == 0, 30), "the sides did not catch up")
        need(CONTROL or c.run("purge", "--wait").returncode == 0, "the purge failed")
        backup = c.run("export").stdout
        need(len(backup.splitlines()) == 3, "the export is not whole")
    with Cluster(launcher(), *SMALL) as c:
        path = os.path.join(c.top, "backup.ndjson")
        with open(path, "w") as file:
            file.write(backup)
        first, second = c.run("import", path), c.run("import", path)
    return first.returncode == 0, "the import exits with %d: %s; a second one exits with %d" % (first.returncode, first.stderr.strip(), second.returncode)


run(main)
