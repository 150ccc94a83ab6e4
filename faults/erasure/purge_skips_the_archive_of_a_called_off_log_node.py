"""A log node is added and another is drained. The newcomer dies in mid-copy, after it has archived some segments. A purge waits for it,
so the operator calls the change off. `purge --wait` then exits with 0, but the deleted text is still in the newcomer's archived objects.

Right: no object has the text once the purge is done. Control: the change is called off before the purge begins.
"""

import glob
import os
import subprocess
import time

from fs import T0, checkin, until
from operator_lib import main, say
from pairs_lib import EAST, ONE, Archived, add_logs, files_with, need, write

TEXT = "a-text-that-must-be-erased"


def body(bin, control):
    with Archived(bin, EAST, *ONE) as c:
        write(c, "e1", [checkin(5, 1, text=TEXT)])
        c.must("purge", "--wait")
        for batch in range(70):
            write(c, "e1", [checkin(6, 20 * batch + i + 1, text=os.urandom(15000).hex()) for i in range(20)])
        add_logs(c, "east", "l1")
        c.must("nodes", "drain", "--role", "log", "e3")
        # No seat moves while e1 has an older file, so l1 is sure to die without one.
        c.spread([name for name in c.names() if name != "e1"])
        c.start("l1")
        need(until(lambda: len(glob.glob(c.archive + "/*/l1/log-0/raft/*.log.*")) > 2, 60, 0.005), "l1 archives nothing")
        c.stop("l1")
        c.spread()
        time.sleep(3)  # e1 takes the file over within a second
        need("has no seat" not in c.log("e3"), "the seat has moved already")

        def call_off():
            c.must("nodes", "drain", "--undo", "--role", "log", "e3")
            c.must("nodes", "drain", "--role", "log", "l1")
            c.spread()
            time.sleep(3)

        def awaited():
            return [node["node"] for node in c.get("e1", "/v1/admin/purge")[1].get("waiting", [])]

        if control:
            call_off()
        write(c, "e1", [{"id": 2, "actor": 5, "time": T0 + 2, "type": "delete", "post": {"author": 5, "id": 1}}])
        purge = subprocess.Popen([bin, "purge", "--wait", "--patience", "90", "--config", c.config], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            if not control:
                need(until(lambda: len(files_with(c.archive, TEXT)) <= 1 and awaited() == ["l1"], 60, 1), "the purge does not come to wait for l1 alone")
                say("the purge waits only for l1")
                call_off()
            code = purge.wait(100)
        finally:
            purge.kill()
        left = files_with(c.archive, TEXT)
        return code != 0 or not left, "purge --wait exits with %d, erasures/5 gives %s, and the text is in %s" % (
            code,
            c.get("e1", "/v1/admin/erasures/5")[1],
            left,
        )


main(body)
