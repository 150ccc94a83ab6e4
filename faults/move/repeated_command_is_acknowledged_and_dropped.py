"""A command that repeats an earlier one, through a gateway whose status is a moment old, gets 202 and is never recorded.

One client sends `start`, `rollback` and `start`, each after the answer to the one before, with no fault. The last goes through
the other gateway, as behind a load balancer. Control: the last one goes through the same gateway.
"""

import time

from fs import Cluster
from proof_lib import CONTROL, main, need, reach, say, shards

ROUNDS = 20


def body(bin):
    with Cluster(bin, "--memory-gb", "4.5", "--shards", "4") as c:

        def send(action, gateway):
            status, answer, _ = c.call("POST", "/v1/admin/migration/" + action, {}, gateway)
            need(status == 202, "%s gave %s %s" % (action, status, answer))

        lost = 0
        for _ in range(ROUNDS):
            send("start", "east-gateway-1")
            send("rollback", "east-gateway-1")
            send("start", "east-gateway-1" if CONTROL else "east-gateway-2")
            time.sleep(0.5)
            if any(s["goal"] != "row" for s in shards(c)):
                lost += 1
                trail = c.get("/v1/admin/migration")[1]["audit"]
                say("202, and yet:", {(s["state"], s["goal"]) for s in shards(c)}, "last recorded:", trail[-1]["action"])
            send("rollback", "east-gateway-1")
            reach(c, "idle")
            time.sleep(0.3)
        return lost == 0, "%d of %d acknowledged starts were not recorded" % (lost, ROUNDS)


main(body)
