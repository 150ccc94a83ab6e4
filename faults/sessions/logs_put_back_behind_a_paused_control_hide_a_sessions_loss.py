"""The east's control has machines of its own. While it is paused and the west is down, a session posts, and all log disks go back to a copy.
Control then runs on, so no era begins, and the log uses the post's position again.
Right: 503 or 409. Wrong: 200 without the post.

control: control is killed and started again, instead of paused.
"""

import os
import shutil
import signal
import time

from fs import checkin, launcher, until
from loss_lib import CONTROL, detail, folder, need, put_back, run
from proof_lib import Deployed

HEADER = "Feedshift-Session"


def signal_all(c, names, which):
    for name in names:
        os.kill(c.procs[name].pid, which)


def main():
    with Deployed(launcher(), ["gateway,list"] + ["log"] * 3 + ["control,row"] * 3, "--partitions", "1", "--shards", "2") as c:
        logs, control = c.names("east", "log"), c.names("east", "control")
        gateway = c.names("east", "gateway")[0]
        c.save([checkin(1, 1)], gateway)
        need(until(lambda: c.checkins(7, gateway) == 1, 30), "the event is not shown")
        time.sleep(2)
        signal_all(c, logs, signal.SIGSTOP)
        for name in logs:
            shutil.copytree(folder(c, name), folder(c, name) + ".old")
        signal_all(c, logs, signal.SIGCONT)
        c.stop(*c.names("west"))
        time.sleep(3)

        signal_all(c, control, signal.SIGKILL if CONTROL else signal.SIGSTOP)
        time.sleep(0.2)
        saved = c.post([checkin(5, 1)], gateway)
        signal_all(c, logs, signal.SIGKILL)
        need(saved[0] == 200, "the post is not saved: " + detail(saved))
        c.stop(*logs)
        put_back(c, logs)
        if not CONTROL:
            signal_all(c, control, signal.SIGCONT)
        for name in logs + (control if CONTROL else []):
            c.start(name)
        if CONTROL:
            need(until(lambda: c.run("vouch", "--dc", "east").returncode == 0, 90), "vouch fails")

        def has_stopped():
            return "has stopped" in detail(c.get("/v1/users/1/posts", gateway))

        need(until(lambda: c.post([checkin(2, id) for id in range(10)], gateway)[0] == 200 or has_stopped(), 90), "the east takes no writes")
        need(until(lambda: has_stopped() or c.checkins(7, gateway) == 11, 60), "the east does not show its new events")
        time.sleep(3)
        status, body, _ = c.get("/v1/users/5/posts?viewer=5", gateway, headers={HEADER: saved[2][HEADER]})
    return status in (409, 503), "a session whose post was lost gets %d: %s" % (status, str(body)[:160])


run(main)
