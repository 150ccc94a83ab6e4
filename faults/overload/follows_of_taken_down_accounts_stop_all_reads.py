"""Promise (docs/architecture.md, docs/limits.md): "No single event can be heavy", a caller who is past a bound is slowed while "the others are served",
and everyone sees a saved event within 3 seconds.

Trigger: moderators have taken down all posts of 250 spam accounts, about 1,000 each. One user then follows those accounts in one ordinary write. No
cut becomes visible any more, and every read of both data centers gets 503. There is no fault, and no other load.
Control: the posts were deleted.
"""

import threading
import time

from fs import T0, Cluster, checkin, until
from moderation_lib import dead_nodes, import_events
from operator_lib import SetUp, main

BYSTANDER, FOLLOWER = 5, 6
SPAMMERS, POSTS = range(1000, 1250), 1030
PATIENCE = 60


def body(bin, is_control):
    kind = "delete" if is_control else "hide"
    with Cluster(bin, "--partitions", "1", "--list-copies", "1", "--memory-gb", "4.5") as c:

        def counter(user, name, gateway="east-gateway-1"):
            status, counters, _ = c.get("/v1/users/%d/counters" % user, gateway)
            return counters[name] if status == 200 else None

        import_events(c, (checkin(user, i, restaurant=(user + i) % 5000, time=T0 + 1000 * i + user) for i in range(POSTS) for user in SPAMMERS))
        import_events(
            c, ({"id": POSTS + i, "actor": user, "time": T0, "type": kind, "post": {"author": user, "id": i}} for user in SPAMMERS for i in range(POSTS))
        )
        c.save([checkin(BYSTANDER, 1)])
        last = "/v1/users/%d/posts/%d" % (SPAMMERS[-1], POSTS - 1)
        gateways = ("east-gateway-2", "west-gateway-2")
        if not until(lambda: all(c.get(last, gateway)[0] == (410 if is_control else 451) for gateway in gateways), 20):
            raise SetUp("the last post is still there")

        reads, over = [], threading.Event()

        def read(gateway):
            while not over.wait(0.1):
                reads.append((time.time(), gateway[:4], c.get("/v1/users/%d/feed" % BYSTANDER, gateway)[0]))

        readers = [threading.Thread(target=read, args=(gateway,)) for gateway in gateways]
        for reader in readers:
            reader.start()
        try:
            time.sleep(5)
            if not reads or any(status != 200 for _, _, status in reads):
                raise SetUp("reads failed before the follows")
            began = time.time()
            status = c.post([{"id": user, "actor": FOLLOWER, "time": T0, "type": "follow", "user": user} for user in SPAMMERS])[0]
            if status != 200:
                raise SetUp("the follows got %d" % status)
            shown = until(lambda: counter(FOLLOWER, "follows") == len(SPAMMERS), PATIENCE, 0.05)
            took = time.time() - began
            time.sleep(4)
        finally:
            over.set()
            for reader in readers:
                reader.join()
        failed = [(at - began, dc) for at, dc, status in reads if status != 200]
        saw = "250 follows of accounts with %d %ss each %s %.1f s; " % (POSTS, kind, "showed after" if shown else "had not shown after", took)
        if not failed:
            return bool(shown) and took < 3, saw + "none of a bystander's %d pages failed" % len(reads)
        return False, saw + "a bystander's pages failed %d times in %s, from %.0f to %.0f s. Dead nodes: %r" % (
            len(failed),
            " and ".join(sorted({dc for _, dc in failed})),
            min(failed)[0],
            max(failed)[0],
            dead_nodes(c),
        )


main(body)
