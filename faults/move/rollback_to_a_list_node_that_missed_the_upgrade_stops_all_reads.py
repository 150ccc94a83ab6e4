"""The move is finished on 0.9.3, and the list nodes are switched off, as the runbook allows. The cluster is upgraded, and `nodes restart` passes over them with
exit code 0. The new version is recorded without them, and a view is enabled. Later a list machine is switched on for `migrate rollback`.

Right: the old node is shut out, and reads go on. Control: the list machine gets this release before it is switched on.
"""

import os
import signal

from fs import checkin, until
from operator_lib import Deployed, main, say
from release_lib import LAST_RELEASE, built
from sides_lib import brief, said, start_all


def body(bin, control):
    os.environ["FEEDSHIFT_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1"
    with built(LAST_RELEASE) as old:
        lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
        with Deployed(old, lines, "--no-tls", "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:
            c.save([checkin(i, 1) for i in range(50)], "e2")
            c.must("migrate", "start", "--wait")
            c.must("migrate", "finish", "--wait")
            c.stop("e1", "w1", how=signal.SIGTERM)
            c.bin = bin
            for dc in "west", "east":
                say(c.must("nodes", "restart", "--dc", dc, "--with-list").stdout.splitlines()[0])
            if not until(lambda: c.get("e2", "/v1/admin/migration")[1]["cluster_version"]["recorded"] != "0.9.3", 20):
                return False, "the version waits for the list nodes that are switched off"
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
            is_shut_out = "e1 runs an older release" in c.log("e1")
            return during[0] == 200 and is_shut_out != control, "a plain page gets %s; with the rollback called off and e1 stopped, %d. e1's exits: %s" % (
                brief(during)[:70],
                after[0],
                c.exits["e1"],
            )


main(body)
