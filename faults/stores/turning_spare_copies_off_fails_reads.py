"""Turning the spare list copies off, as the manual says, fails reads, and `nodes restart` exits with 0.

Promise (docs/scaling.md and docs/machines.md): edit `list_copies`, and restart the nodes. The cluster serves throughout, since a list node whose
reads would fail is skipped.
Trigger: `list_copies` goes from 2 to 1, and the file has a gateway and a list node before control's leader.
Right: no read gets 503 during the restart.
Control: the same restart with the setting left alone.
"""

import collections
import threading
import time

from fs import checkin, until
from operator_lib import Deployed, main, say
from pairs_lib import SMALL, need, said

HOSTS = ["g1 east 1 gateway", "g2 east 1 gateway", "l1 east 1 list", "l2 east 1 list"] + ["e%d east 1 log,control,row" % i for i in (1, 2, 3)]


def body(bin, control):
    with Deployed(bin, HOSTS, *SMALL) as c:
        need(c.file.get("list_copies") == 2, "deploy has planned no spare copies")
        c.save([checkin(id % 4000 + 1, id) for id in range(60000)], "g1")
        need(until(lambda: all({"l1", "l2"} <= set(shard["live"]) for shard in c.shards("east")), 30), "the spare copies are not live")
        if not control:
            c.edit(lambda file: file.update(list_copies=1))
            c.spread()
            time.sleep(2)

        answers, failures, over = collections.Counter(), [], threading.Event()

        def read(gateway):
            """A gateway's own restart is left out: its answers count only if it was ready before the call."""
            was_ready = False
            for user in range(10**5):
                if over.wait(0.05):
                    return
                was_ready = was_ready or c.get(gateway, "/readyz")[0] == 200
                status, problem, _ = c.get(gateway, "/v1/users/%d/posts" % (user % 40 + 1))
                was_ready = was_ready and status != 0
                answers[status] += was_ready
                if was_ready and status == 503 and "no replica could serve" in problem["detail"]:
                    failures.append(problem["detail"])

        readers = [threading.Thread(target=read, args=(gateway,), daemon=True) for gateway in ("g1", "g2") * 3]
        for reader in readers:
            reader.start()
        restart = c.run("nodes", "restart", timeout=200)
        over.set()
        for reader in readers:
            reader.join()
        say(restart.stdout)
        need(restart.returncode == 0 and answers[200] > 100, "the restart or the reads did not work: " + said(restart))
        saw = "nodes restart gave exit 0, and the reads got %s" % dict(+answers)
        return not failures, saw + (". The first 503 said: %s" % failures[0] if failures else "")


main(body)
