"""A `migrate start` that has ended with 0 is carried out a second time, after a later rollback, and undoes that rollback.

One gateway is paused. The command gets no answer from it, gives the wish to the other gateway and exits with 0. The operator
then rolls back (202), and every shard is idle. When the paused gateway goes on, it reads the abandoned request from a
connection that its client closed long ago, and the data center moves to the row store. No call got 503, and none was relayed.
With `control` the gateway is paused only after the start.
"""

import os
import signal
import sys
import time

from fs import Cluster, checkin, launcher, until, verdict

CONTROL = "control" in sys.argv[2:]
GOOD = "east-gateway-2"


def status(c):
    code, body, _ = c.get("/v1/admin/migration", GOOD)
    return body if code == 200 else {"shards": [{"state": "unknown", "goal": "list"}], "audit": []}


try:
    with Cluster(launcher(), "--shards", "4") as c:
        c.save([checkin(i, i) for i in range(1, 50)], GOOD)
        pid = c.node("east-gateway-1")["pid"]
        if not CONTROL:
            os.kill(pid, signal.SIGSTOP)
        start = c.run("migrate", "start", "--dc", "east")
        os.kill(pid, signal.SIGSTOP)
        assert start.returncode == 0, start.stderr
        assert c.call("POST", "/v1/admin/migration/rollback", {}, GOOD)[0] == 202
        assert until(lambda: all(s["state"] == "idle" for s in status(c)["shards"]), 60), "the rollback did not end"
        time.sleep(10)
        os.kill(pid, signal.SIGCONT)
        if until(lambda: any(s["goal"] != "list" for s in status(c)["shards"]), 15):
            until(lambda: all(s["state"] == "moved" for s in status(c)["shards"]), 45)
        end = status(c)
except Exception as e:
    print("set-up failed: %r" % e)
    sys.exit(2)
verdict(
    all(s["goal"] == "list" for s in end["shards"]),
    "after start and rollback the shards are %s, and the audit trail has %s"
    % (sorted({s["state"] for s in end["shards"]}), [a["action"] for a in end["audit"]]),
)
