"""Each page passes all the deleted or unfollowed entries above its own, so an idle cluster gives 503 to a few dozen readers of such a feed.

On each store, 3,000 authors bury a restaurant's feed and a follower's under 750,000 check-ins. The follower leaves them, and they
delete the check-ins. After each of those, 32 clients read the first page three times. With `control` nothing is unfollowed or deleted.
"""

import collections
import statistics
import threading
import time

from memory_lib import T0, Cluster, checkin, follow, launcher, verdict
from stores_lib import is_control, run, say

AUTHORS, POSTS_EACH, KEPT, CLIENTS = 3000, 250, 60, 32


def read_together(c, path, want):
    """Whether every page is right, and a lone one takes under 20 ms more than one of an empty feed."""
    got, gate = collections.Counter(), threading.Barrier(CLIENTS)

    def read():
        c.get("/healthz")
        for _ in range(3):
            gate.wait()
            status, page, _ = c.get(path)
            is_right = status == 200 and (is_control() or [int(e["id"]) for e in page["entries"]] == want)
            got["right" if is_right else "wrong" if status == 200 else str(status)] += 1

    def lone_ms(path):
        times = []
        for _ in range(5):
            began = time.time()
            c.get(path)
            times.append((time.time() - began) * 1000)
        return statistics.median(times)

    threads = [threading.Thread(target=read) for _ in range(CLIENTS)]
    [t.start() for t in threads], [t.join() for t in threads]
    ms, empty_ms = lone_ms(path), lone_ms("/v1/users/987654321/feed")
    return list(got) == ["right"] and ms < empty_ms + 20, "%s, then %d ms" % (dict(got), ms)


def bury(c, base):
    """The reader and the restaurant are `base`, and the authors follow it."""
    authors = range(base + 1, base + 1 + AUTHORS)
    c.save([checkin(base, i, T0 - KEPT + i, base) for i in range(KEPT)] + [follow(base, a, a, T0) for a in authors])
    c.save(checkin(a, i, T0 + i * AUTHORS + a - base, base) for i in range(POSTS_EACH) for a in authors)
    return authors


def dig(c, store, base, authors):
    want = list(range(KEPT - 1, KEPT - 51, -1))
    unfollows = (follow(base, 10**9 + a, a, T0 + 1, "unfollow") for a in authors)
    deletes = (
        '{"id":%d,"actor":%d,"time":%d,"type":"delete","post":{"author":%d,"id":%d}}' % (1000 + i, a, T0, a, i) for i in range(POSTS_EACH) for a in authors
    )
    for what, events, path in ("unfollows", unfollows, "/v1/users/%d/feed"), ("deletes", deletes, "/v1/restaurants/%d/feed"):
        c.save(() if is_control() else events)
        if not c.settle():
            raise RuntimeError("the cluster did not settle")
        for _ in range(300):  # so that compiling the read path is not measured
            c.get("/v1/users/%d/posts" % base)
        is_right, saw = read_together(c, path % base, want)
        say(store, what, saw)
        yield is_right, "%s store, %s: %s" % (store, what, saw)


def main():
    with Cluster(launcher(), "--memory-gb", "8", "--shards", "2") as c:
        results = list(dig(c, "list", 100000, bury(c, 100000)))
        authors = bury(c, 200000)
        if not c.reach("start", "moved", 300):
            raise RuntimeError("the move did not end: %s" % c.states())
        results += dig(c, "row", 200000, authors)
        verdict(all(is_right for is_right, _ in results), "; ".join(saw for _, saw in results))


run(main)
