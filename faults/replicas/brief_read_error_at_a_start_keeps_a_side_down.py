"""A side's log nodes start while their ballots cannot be read, for 2 s after the first try. They give the files up, and never form a group.

Right: the side serves again by itself, with what it had saved. With `control` the disks are sound. It needs `cc`.
"""

import threading
import time

from fs import Cluster, checkin, launcher, until, verdict
from log_lib import Disks
from loss_lib import SMALL
from move_lib import CONTROL, main


def run():
    cluster = Cluster(launcher(), *SMALL)
    disks = Disks(cluster)
    with cluster as c:
        c.save([checkin(1, 1)])
        nodes = c.names("east", "control")
        c.kill(*nodes)
        if not CONTROL:
            disks.set("r", "/raft/ballot")
        starts = [threading.Thread(target=c.run, args=("local", "start", name), kwargs={"env": disks.env, "timeout": 45}) for name in nodes]
        for start in starts:
            start.start()
        until(lambda: CONTROL or all("Input/output error" in c.log(name) for name in nodes), 30)
        time.sleep(2)
        disks.set()
        serves = until(lambda: c.post([checkin(1, 2)])[0] == 200 and c.checkins() == 2, 30)
        for start in starts:
            start.join()
        said = c.log(nodes[0]).splitlines()[-1]
    verdict(serves, "the east serves again" if serves else "30 s after the error the east is still down: " + said)


main(run)
