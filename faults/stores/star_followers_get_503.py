"""Every page of a user who follows over 256 stars is a "long read", of which a store node admits 16. So 32 such users who open the app together get 503 from an idle cluster."""

import collections
import threading
import time

from memory_lib import T0, Cluster, checkin, follow, launcher, verdict


def page_ms(c, path, n=5):
    """The median time of a read, and its last status."""
    ms = []
    for _ in range(n):
        t = time.time()
        s = c.get(path)[0]
        ms.append((time.time() - t) * 1000)
    return round(sorted(ms)[n // 2]), s


# ---- The test ----

# With 128 shards, an author with over 128 followers in a shard is a star there. All readers are in one shard only to keep the data small.
with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "128") as c:
    users = []
    for u in range(1000000, 1100000):
        if len(users) == 240:
            break
        if c.get("/v1/users/%d/feed" % u)[2].get("Feedshift-Shard") == "3":
            users.append(u)
    many, fewer = users[:200], users[200:]
    c.save(follow(u, s + 1, 20000 + s) for s in range(300) for u in many)
    c.save(follow(u, s + 1, 20000 + s) for s in range(250) for u in fewer)
    c.save(checkin(20000 + s, 10000 + i, T0 + i * 100000 + s) for i in range(20) for s in range(300))
    c.settle()

    def together(group, rounds=10):
        got, gate = collections.Counter(), threading.Barrier(32)

        def read(user):
            c.get("/healthz")
            for _ in range(rounds):
                gate.wait()
                s, b, _ = c.get("/v1/users/%d/feed" % user)
                got[s if s == 200 else "%s %s" % (s, b["detail"] if isinstance(b, dict) else b)] += 1
                time.sleep(1.1)

        ts = [threading.Thread(target=read, args=(u,)) for u in group[:32]]
        [t.start() for t in ts], [t.join() for t in ts]
        return dict(got)

    alone = [page_ms(c, "/v1/users/%d/feed" % g[0], 301)[0] for g in (fewer, many)]
    calm, got = together(fewer), together(many)
    verdict(
        list(got) == [200],
        "a page takes %d ms with 250 stars and %d ms with 300. 32 users at once, once a second: with 250 stars %s; with 300 stars %s" % (*alone, calm, got),
    )
