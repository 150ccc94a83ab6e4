"""After a partition of a few seconds, the west gets none of the east's events for as long as the east's archive is down.

The east archives segments that the west has not pulled yet. The link is whole again, and every node runs, but even
the east's fresh events stay unseen in the west. The docs say that the mirror goes on while the archive is down.

control: the same writes and the same outage of the archive, with no partition before it.
"""

import os
import time

import s3mock
from backup_lib import CONTROL, edit_cluster_file, must, restart_logs, set_up
from fs import Cluster, checkin, launcher, until, verdict

bin = launcher()
with set_up(), Cluster(bin, "--memory-gb", "4.5", "--partitions", "2") as c:
    folder = os.path.join(c.top, "archive")
    os.mkdir(folder)
    edit_cluster_file(c, archive={"east": {"local_mb": 16, "folder": folder}})
    restart_logs(c, "east")
    began = time.time()
    if not CONTROL:
        must(c.run("local", "partition"))
    s3mock.bulk(c, 40)
    # If segments may leave the disks at all, they have done so after this.
    until(lambda: all((s3mock.metric(c, n, "feedshift_raft_local_bytes") or 1e9) < 16e6 for n in c.names("east", "log")), 20, 1)
    os.rename(folder, folder + ".unmounted")
    if not CONTROL:
        must(c.run("local", "heal"))
    parted = 0 if CONTROL else time.time() - began
    c.save([checkin(1, 1, time=int(time.time() * 1000))])
    is_seen = lambda: c.checkins(gateway="west-gateway-1") == 1
    if until(is_seen, 40):
        verdict(True, "the west showed a fresh event of the east's while the archive was down")
    status, _, headers = c.get("/v1/restaurants/7/counters", "west-gateway-1")
    os.rename(folder + ".unmounted", folder)
    began = time.time()
    if not until(is_seen, 60):
        raise RuntimeError("the west did not catch up with the archive back either")
    verdict(
        False,
        "40 s after a partition of %.0f s the west still lacked a fresh event (status %d, Feedshift-Behind %s); it came %.0f s after the archive"
        % (parted, status, headers.get("Feedshift-Behind"), time.time() - began),
    )
