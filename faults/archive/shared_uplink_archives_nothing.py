"""Three log nodes share a sound link of 6 Mbit/s to their bucket, and the bucket is away while they take 140 MB. When it is back, all 24 replicas upload
at once. Each gets less than the client's least speed, is given up and starts again, so the link stays full and next to nothing is archived.
The segments have 1 MiB here. With the usual 64 MiB, the same sum gives about 90 Mbit/s.

Right: at least a third of the bytes that cross the link end as objects.
Control: the link has 20 Mbit/s. It needs `tc`, and shapes only the bucket's port.
"""

import os
import re
import subprocess
import time

from fs import T0
from operator_lib import Deployed, main, say
from public_lib import HOSTS, ListingBucket

SECONDS = 60


def sh(line):
    return subprocess.run(line.split(), check=True, capture_output=True, text=True).stdout


def body(bin, control):
    bucket, is_back = ListingBucket(), []

    def on_put(handler, content):
        if not is_back:
            return handler.refuse(403, "AccessDenied", "not yet")
        return bucket.put(handler, content) if len(content) == int(handler.headers["Content-Length"]) else handler.refuse(400, "IncompleteBody", "short")

    class Small(Deployed):
        def plan(self):
            super().plan()
            self.edit(lambda f: f.update(archive={"east": bucket.setting(128)}))

    bucket.on_put = on_put
    bucket.server.socket.listen(128)
    sh("ip link set lo mtu 1500 gso_max_size 1500")
    with Small(bin, HOSTS, "--store", "row", "--shards", "2", "--partitions", "8", "--no-tls", heap=400) as c:
        for first in range(0, 7000, 100):
            edits = [{"id": i, "actor": i, "time": T0 + i, "type": "edit", "post": {"author": i, "id": 10**9}} for i in range(first, first + 100)]
            c.save([dict(edit, text=os.urandom(10000).hex()) for edit in edits], "e1")
        sh("tc qdisc add dev lo root handle 1: htb")
        sh("tc class add dev lo parent 1: classid 1:1 htb rate %dmbit quantum 1500" % (20 if control else 6))
        sh("tc qdisc add dev lo parent 1:1 pfifo limit 200")
        sh(
            "nft add table ip uplink; add chain ip uplink out { type filter hook output priority 0; }; add rule ip uplink out tcp dport %d meta priority set 1:1"
            % bucket.port
        )
        is_back.append(True)
        for _ in range(SECONDS // 10 // (3 if control else 1)):
            time.sleep(10)
            sent = int(re.search(r"Sent (\d+)", sh("tc -s class show dev lo"))[1])
            stored = sum(map(len, list(bucket.objects.values())))
            say("%d MB sent, %d MB stored" % (sent // 10**6, stored // 10**6))
        say([line[-150:] for line in c.log("e1").splitlines() if "archive" in line][-1:])
        return 3 * stored >= sent, "%d MB crossed the link, and %d MB were archived" % (sent // 10**6, stored // 10**6)


main(body)
