"""A stopped local cluster, whose west has lost its control folders, is copied, and `refill` is tried on the copy first.
The original's files must stay as they are. The control runs `local up` on the copy before, which points it at its own data."""

import os
import shutil

from fs import Cluster, checkin
from operator_lib import main


def listing(folder):
    return sorted(os.path.relpath(os.path.join(d, f), folder) for d, _, files in os.walk(os.path.join(folder, "data")) for f in files)


def body(bin, control):
    with Cluster(bin, "--shards", "2") as c:
        c.save([checkin(1, 1)], "west-gateway-1")
        c.run("local", "down")
        for name in c.names("west", "control"):
            shutil.rmtree(os.path.join(c.node(name)["data_dir"], "control"))
        copy = Cluster(bin, dir=shutil.copytree(c.dir, c.dir + "-copy"))
        before = listing(c.dir)
        try:
            if control:
                copy.run("local", "up", "--timeout", "5")
            r = copy.run("refill", "--dc", "west", timeout=240)
        finally:
            copy.run("local", "down")
        after = listing(c.dir)
        aside = sorted({path.split("/")[1] for path in after if "before-refill" in path})
        return after == before, "refill --dir COPY exits with %d; in the original, these nodes' logs are set aside: %s" % (r.returncode, aside)


main(body)
