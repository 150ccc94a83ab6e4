"""While bulk writes are slowed, as in a partition's first minute, a loader that keeps 8 writes of 150 posts in flight takes every
bulk turn of its gateway, since the write with the fewest events left always goes first.
Another user's write of 200 posts gets 429 again and again, and not one of its events is ever saved.
control: the loader's writes have 250 posts, which is more load in each."""

import collections
import itertools
import threading
import time

from clients_lib import CONTROL, main, warm
from fs import checkin


def body(c):
    warm(c)
    c.run("local", "partition")
    time.sleep(3)
    stop, seen, ids, now = threading.Event(), collections.Counter(), itertools.count(), int(time.time() * 1000)

    def load(actor):
        while not stop.is_set():
            status = c.post([dict(checkin(actor, next(ids), 8), time=now) for _ in range(250 if CONTROL else 150)])[0]
            seen[status] += 1
            if status != 200:
                time.sleep(1)

    loaders = [threading.Thread(target=load, args=(100 + i,), daemon=True) for i in range(8)]
    for t in loaders:
        t.start()
    time.sleep(3)
    got = []
    while len(got) < 6 and 200 not in got:
        got.append(c.post([dict(checkin(5, i), time=now) for i in range(200)])[0])
        time.sleep(1)
    saved = c.get("/v1/users/5/counters?viewer=5")[1].get("checkins")
    stop.set()
    return 200 in got, "the other user's write got %s, with %s of 200 events saved; the loader's got %s" % (got, saved, dict(seen))


main(body)
