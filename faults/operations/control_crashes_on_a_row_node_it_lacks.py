"""A control node whose cluster file lacks an added row node crashes (exit code 70) whenever it leads during a move, or
answers `migrate plan`.

The machine of l1 (log and control) is down while the operator adds a row node and rebalances, which `nodes rebalance` allows.
So l1 misses the new file. It comes back, is ready, and takes the lead. Right: it stays up.

control: l1 gets the new file before it starts.
"""

import re
import time

from fs import checkin, until
from operator_lib import Deployed, main, say


def body(bin, control):
    lines = ["l1 east 1 log,control", "e1 east 1 list", "e2 east 1 gateway,log,control,row", "e3 east 1 log,control,row", "e4 east 1 row"] + [
        "w%d west 1" % i for i in (1, 2, 3, 4)
    ]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "4", "--cut-ms", "100") as c:
        c.save([checkin(i % 50, i) for i in range(3000)], "e2")
        c.stop("l1")
        c.must("nodes", "add", "e5", "east", "1", "row", "host=" + c.new_host(), "memory=1")
        c.shrink()
        c.spread([n for n in c.names() if n != "l1" or control])
        c.start("e5")
        c.await_ready()
        c.must("nodes", "rebalance", "--dc", "east", "--wait")
        c.start("l1")
        leads = lambda: c.metric("l1", "feedshift_control_leading").get("") == 1
        say("l1 leads:", until(leads, 60))
        time.sleep(4)
        plan = c.run("migrate", "plan", "--dc", "east")
        in_plan = list(c.exits["l1"])
        say("migrate plan:", plan.returncode, (plan.stdout + plan.stderr).strip(), "l1 leads:", until(leads, 60))
        time.sleep(4)
        before = len(c.exits["l1"])
        c.must("migrate", "start", "--dc", "east")
        time.sleep(20)
        in_move = c.exits["l1"][before:]
        cause = re.search(r"^(java\.lang\..*)(?:\n\tat .*)*?\n\t(at feedshift\.control.*)", c.log("l1"), re.M)
        return (
            not c.exits["l1"],
            "l1's exit codes were %s at migrate plan and %s after migrate start%s" % (in_plan, in_move, ": " + " ".join(cause.groups()) if cause else ""),
        )


main(body)
