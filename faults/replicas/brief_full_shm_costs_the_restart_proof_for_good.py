"""A log node that starts while /dev/shm is full keeps no restart proof for its whole run, so a later crash beside a dead machine stops the data center.

Promise (docs/runbook.md, A Raft group has no leader): "If only its process has stopped or crashed, one member that has kept running is enough." The
stated exceptions are a reboot, a container without the machine's /dev/shm, and a first start on 0.12.0.
Trigger: another program fills /dev/shm while e2 starts, and then frees it. Later e3 dies, and e2's process crashes.
Control: /dev/shm has room all the time.
"""

import os
import signal

from fs import fill
from operator_lib import main
from reads_lib import lone_side
from watchers_lib import judge_restart, own_shared_memory


def body(bin, is_control):
    own_shared_memory(8)
    with lone_side(bin) as c:
        c.stop("e2")
        for name in os.listdir("/dev/shm"):
            if "-2-clean-stop-" in name:  # as after a reboot of its machine
                os.unlink("/dev/shm/" + name)
        ballast = None if is_control else fill("/dev/shm")
        c.start("e2")
        c.await_ready()
        if ballast:
            os.unlink(ballast)
        return judge_restart(c, dead="e3", restarted="e2", how=signal.SIGKILL)


main(body)
