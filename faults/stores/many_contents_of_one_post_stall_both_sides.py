"""One restore call with 5,000 short check-ins that share an actor and an id (400 KB) takes reads and writes from every user, in both data centers.
The call now saves any number of contents, and the post directory keeps all of a post's records once for each of them.
It is sent once and never again. Other users then write and read for 30 s. control: the same events, each with an id of its own."""

import collections
import time

from backup_lib import CONTROL, set_up
from clients_lib import warm
from fs import T0, Cluster, checkin, launcher, verdict

with set_up(), Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4") as c:
    warm(c)
    events = [checkin(42, i if CONTROL else 1, 8, time=T0 + i) for i in range(5000)]
    status, answer, _ = c.call("POST", "/v1/admin/restore", events)
    print("the restore call got %d, with %s saved" % (status, answer.get("saved") if status else "?"), flush=True)
    began, got, last, id = time.time(), collections.Counter(), None, 0
    while time.time() - began < 30:
        for dc in "east", "west":
            id += 1
            gateway = dc + "-gateway-2"
            write = c.post([checkin(user, id) for user in range(100, 110)], gateway)[0]
            read = c.get("/v1/users/5/feed", gateway)[0]
            got.update(["%s write %d" % (dc, write), "%s read %d" % (dc, read)])
            if (write, read) != (200, 200):
                last = time.time() - began
        time.sleep(0.5)
verdict(last is None, "other users got %s%s" % (dict(sorted(got.items())), "; the last failure came %d s after the call's answer" % last if last else ""))
