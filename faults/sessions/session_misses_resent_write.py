"""A write that is sent again to the other data center, which already shows it, gets 200 with a Feedshift-Session that does not name it.
Back in the first data center, whose store trails for a moment (its list node is paused for under a second), a read with that
session gets 404 for the post that the session has just saved.
control: the same pause and calls, but the write's first attempt never reaches the west."""

import json
import os
import signal
import threading
import time

from clients_lib import CONTROL, main, warm
from fs import checkin, until


def body(c):
    warm(c)
    wrong, tried, saw = 0, 0, ""
    for user in range(100, 120):
        event, path = [checkin(user, 1)], "/v1/users/%d/posts/1" % user
        time.sleep(1.5)
        pid = c.node("west-list-1")["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            if not CONTROL:
                c.post(event, "west-gateway-1")  # The app never gets this answer.
                until(lambda: c.get(path)[0] == 200, 0.7, 0.01)
                time.sleep(0.12)
            else:
                time.sleep(0.4)
            status, receipt, headers = c.post(event, "east-gateway-1")
        finally:
            threading.Timer(0.1, os.kill, (pid, signal.SIGCONT)).start()
        if status != 200:
            continue
        got = c.get(path, "west-gateway-1", headers={"Feedshift-Session": headers["Feedshift-Session"]})[0]
        print(user, receipt, got, flush=True)
        tried += 1
        if got == 404:
            wrong, saw = wrong + 1, " (the write's answer was 200 %s)" % json.dumps(receipt)
    if tried < 10:
        raise RuntimeError("too few writes were taken")
    return wrong == 0, "%d of %d reads with the write's session got 404 for its post%s" % (wrong, tried, saw)


main(body)
