"""The first control node's disk takes 60 ms for a sync, and that node has been restarted once. Then the move runs under reads.

Promises: the move goes on when one control node dies, a slow disk costs only its own replica, and a command is carried out through restarts of every
node.
Right: it cuts over within 45 s.
With `control`, the disk is as slow, but the node is not restarted and so keeps the lead.
"""

import re
import signal
import socket
import threading
import time
import urllib.parse

from fs import T0, checkin, until
from leaders_lib import Writers
from operator_lib import main, say
from pairs_lib import need
from quorum_lib import Rig

NODES = ["a", "b", "c"]
LINES = ["g east 1 gateway,list"] + [n + " east 1 log,control,row" for n in NODES]
SYNC_MS, PATIENCE = 60, 45
FANS, POSTS = 2000, 4000


class NoHotSet(Rig):
    """One machine's readers then make as many store calls as a larger cluster's do."""

    def shrink(self):
        super().shrink()
        self.edit(lambda f: [n.update(hot_set_mb=0) for n in f["nodes"] if "gateway" in n["roles"]])


def body(bin, is_control):
    with NoHotSet(bin, LINES, "--partitions", "1", "--shards", "2") as c:
        follow = lambda user, author: {"id": author, "actor": user, "time": T0, "type": "follow", "user": author}
        c.save([follow(user, author) for user in range(1000, 1000 + FANS) for author in range(1, 11)], "g")
        c.save([checkin(1 + i % 10, i + 1, i % 20) for i in range(POSTS)], "g")
        need(until(lambda: c.leader(-1) == "a", 30), "the preferred node does not lead control")
        c.disks(("s", "/data/a/", 0, SYNC_MS))
        if not is_control:
            c.stop("a", how=signal.SIGTERM)
            c.start("a")
            time.sleep(1)
            c.await_ready()
        writers, reads, end = Writers(c, "g", [100, 101], pause=0.1), [], time.time() + PATIENCE + 20

        def read():
            """Asks for 25 pages every 10 ms, over as many connections."""
            url, token = urllib.parse.urlparse(c.node("g")["url"]), c.token()
            sockets = [socket.create_connection((url.hostname, url.port), 10) for _ in range(25)]
            while time.time() < end and not writers.over:
                began = time.time()
                for number, each in enumerate(sockets):
                    user = 1000 + (number + len(reads)) % FANS
                    each.sendall(b"GET /v1/users/%d/feed?limit=2 HTTP/1.1\r\nHost: g\r\nAuthorization: Bearer %s\r\n\r\n" % (user, token.encode()))
                reads.extend(each.recv(65536)[9:12] for each in sockets)
                time.sleep(max(0, began + 0.01 - time.time()))

        threading.Thread(target=read, daemon=True).start()
        time.sleep(10)
        before, start = len(reads), time.time()
        terms = lambda: sum(len(re.findall(r"Raft group -1 .*(hands over)", c.log(n))) for n in NODES)
        first = terms()
        c.must("migrate", "limit", "10")  # so that the digests of this small store take over a second
        c.must("migrate", "start")
        moved = until(lambda: {s["serving"] for s in c.shards("east")} == {"row"}, PATIENCE, 1)
        took, shards = time.time() - start, c.shards("east")
        rate = reads[before:].count(b"200") / took
        writers.stop()
        say([(s["state"], s.get("detail")) for s in shards])
        need(rate > 1500, "only %.0f pages a second were read" % rate)
        return bool(moved), "the move %s after %.0f s under %.0f pages a second; control's leader ended its term %d times" % (
            "ended" if moved else "had not cut over",
            took,
            rate,
            terms() - first,
        )


main(body)
