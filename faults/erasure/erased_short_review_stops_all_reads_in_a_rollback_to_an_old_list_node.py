"""The move is finished on 0.9.0, and the list machine is switched off, as the runbook allows. The other nodes are stopped and upgraded.
A user deletes a review that says "Great!", and it is erased. Later the list machine is switched on for `migrate rollback`. It would misread the erased event,
which would count as a mismatch, and bar all sound row copies.

Right: reads go on. Control: the list machine gets this release before it is switched on.
"""

import signal

from fs import T0, checkin, until
from operator_lib import Deployed, main, say
from pairs_lib import brief, said, start_all
from release_lib import built, upgrade_stopped

HOSTS = ["e%d east 1 log,control,row,gateway" % i for i in (1, 2, 3)] + ["l1 east 1 list"]


def body(bin, control):
    with built("18468e4a") as old, Deployed(old, HOSTS, "--no-tls", "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:
        reviews = [checkin(user, 2, type="review", rating=5, text="Great!") for user in range(10)]
        c.save([checkin(user, 1) for user in range(50)] + reviews, "e1")
        c.must("migrate", "start", "--wait")
        c.must("migrate", "finish", "--wait")
        c.stop("l1", how=signal.SIGTERM)
        upgrade_stopped(c, bin, ["e1", "e2", "e3"])
        c.save([{"id": 3, "actor": user, "time": T0, "type": "delete", "post": {"author": user, "id": 2}} for user in range(10)], "e1")
        c.must("purge", "--wait")

        c.bins["l1"] = bin if control else old
        start_all(c, ["l1"])
        say("rollback:", said(c.run("migrate", "rollback", "--wait", "--patience", "4", timeout=25)))
        during = c.get("e1", "/v1/users/40/posts")
        if during[0] != 200:
            c.stop("l1", how=signal.SIGTERM)
            c.run("migrate", "cutover")
            until(lambda: c.get("e1", "/v1/users/40/posts")[0] == 200, 35)
        after = c.get("e1", "/v1/users/40/posts")
        return during[0] == 200, "another user's page gets %s; with the rollback called off and l1 stopped, %d" % (brief(during)[:120], after[0])


main(body)
