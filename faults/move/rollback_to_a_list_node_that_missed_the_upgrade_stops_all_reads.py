"""The move is finished on 0.8.0, and the list nodes are switched off, as the runbook allows. The cluster is upgraded, and `nodes restart` passes over them with
exit code 0. A view is enabled, which passes over them too. Later a list machine is switched on for `migrate rollback`. Its digests lack the view, which counts as a
mismatch, so all sound row copies are barred, and the data center answers no read. Calling the rollback off and stopping the list node does not end that.

It builds 0.8.0 from the checkout's history, unless OLD_FEEDSHIFT names that release's launcher.
Control: the list machine gets this release before it is switched on.
"""

import os
import signal

from fs import checkin, until
from operator_lib import Deployed, main, say
from release_lib import built
from sides_lib import brief, said, start_all


def body(bin, control):
    os.environ["FEEDSHIFT_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1"
    with built("5f4dd7ef") as old:
        lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
        with Deployed(old, lines, "--no-tls", "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:
            c.save([checkin(i, 1) for i in range(50)], "e2")
            c.must("migrate", "start", "--wait")
            c.must("migrate", "finish", "--wait")
            c.stop("e1", "w1", how=signal.SIGTERM)
            c.bin = bin
            for dc in "west", "east":
                say(c.must("nodes", "restart", "--dc", dc, "--with-list").stdout.splitlines()[0])
            say(said(c.must("views", "enable", "likes", "--wait")))

            c.bins["e1"] = bin if control else old
            start_all(c, ["e1"])
            say("rollback:", said(c.run("migrate", "rollback", "--dc", "east", "--wait", "--patience", "4", timeout=20)))
            during = c.get("e2", "/v1/users/1/posts")
            if during[0] != 200:
                c.stop("e1", how=signal.SIGTERM)
                c.run("migrate", "cutover", "--dc", "east")
                until(lambda: c.get("e2", "/v1/users/1/posts")[0] == 200, 35)
            after = c.get("e2", "/v1/users/1/posts")
            return during[0] == 200, "a plain page gets %s; with the rollback called off and e1 stopped, %d. e1's exits: %s" % (
                brief(during)[:70],
                after[0],
                c.exits["e1"],
            )


main(body)
