"""A row node whose replay did not fit waits up to two minutes for its next try, although the disk has room again.

An emptied row node gets 40 MiB for a copy of about 70, and after its eighth try a larger disk. Right: its copy is live within 20 s of that.
With `control` the disk grows at once. Needs the right to mount.
"""

import json
import shutil
import subprocess
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, command, main, reach, shards
from stores_lib import load

NODE, AUTHORS, POSTS, READERS = "east-row-1", 32, 250, 500


def run():
    with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "1") as c:
        load(c, AUTHORS * READERS, lambda i: json.dumps({"id": i, "actor": 1000 + i // AUTHORS, "time": T0, "type": "follow", "user": 1 + i % AUTHORS}))
        load(c, AUTHORS * POSTS, lambda i: json.dumps(checkin(1 + i % AUTHORS, i)))
        load(c, 250000, lambda i: json.dumps({"id": i, "actor": 900, "time": T0, "type": "like", "post": {"author": 1, "id": 0}}))  # too many for a live step
        command(c, "start")
        reach(c, "moved")
        c.kill(NODE)
        shutil.rmtree(c.node(NODE)["data_dir"] + "/rows")
        disk = c.small_disk(NODE, 40)
        c.start(NODE)
        if not until(lambda: "its copy needs more than" in c.log(NODE), 30):
            raise RuntimeError("the copy did not lack room: " + c.log(NODE)[-600:])
        if not CONTROL and not until(lambda: c.log(NODE).count("its copy needs more than") >= 8, 150):
            raise RuntimeError("the node did not try again")
        subprocess.run(["mount", "-o", "remount,size=2000m", disk], check=True)
        began = time.time()
        is_live = until(lambda: NODE in shards(c)[0]["live"], 150)
        took = time.time() - began
    verdict(is_live and took < 20, "%s %s %.0f s after its disk had room" % (NODE, "was live" if is_live else "was not live", took))


main(run)
