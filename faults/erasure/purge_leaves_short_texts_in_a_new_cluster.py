"""A new cluster, which never ran an earlier release, takes posts while one of its gateways has yet to start. The posts have 63-bit ids and texts of 7 bytes.
The gateway starts, the posts are deleted, and `purge --wait` exits with 0. The texts stay in the log for good.

Right: no file holds them. Control: the gateway starts before the posts.
"""

import threading
import time

from erasure_lib import data, deletes, holders, said
from fs import T0
from operator_lib import Deployed, main
from pairs_lib import EAST, ROW, need, write

TEXT, LONG = "Bob lie", 1_800_000_000_000_000_000


class LateGateway(Deployed):
    def up(self):
        self.spread()
        threading.Thread(target=self.supervise, daemon=True).start()
        for name in ("e1", "e2", "e3"):
            self.start(name, "--new-cluster")
        self.await_ready(seconds=150)

    def start_the_gateway(self):
        self.start("e4", "--new-cluster")
        self.await_ready()
        time.sleep(3)


def body(bin, control):
    with LateGateway(bin, EAST + ["e4 east 1 gateway"], *ROW) as c:
        if control:
            c.start_the_gateway()
        posts = [{"id": LONG + n, "actor": LONG + n, "time": T0, "type": "checkin", "restaurant": LONG, "text": TEXT} for n in range(10)]
        write(c, "e1", posts)
        if not control:
            c.start_the_gateway()
        write(c, "e1", [dict(delete, time=T0 + 1) for delete in deletes(posts)])
        purge = c.run("purge", "--wait")
        need(purge.returncode in (0, 1), said(purge))
        left = holders(data(c), TEXT)
        return not left, "purge: %s; erasures: %s; %d files hold the text: %s" % (
            "exit %d" % purge.returncode,
            c.get("e1", "/v1/admin/erasures/%d" % LONG)[1],
            len(left),
            left[:2],
        )


main(body)
