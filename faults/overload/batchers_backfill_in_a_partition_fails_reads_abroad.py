"""A backfill through one Batcher in a partition is not held to an import's share, and the other side refuses reads after the heal.

Since 1eb6b8d6 a Batcher's bulk writes may go, besides the pace, at the other side's usual number of events, at each gateway and whatever
they cost (LogWriter.countSent, BatchAllowance.failedOver). So the west's likes pay for as many long texts in the east, twice, though nobody failed over.
Right: the west catches up within 10 s, and no read fails there. control: the west has no steady likes.
"""

import collections
import itertools
import os
import threading
import time

from clients_lib import App, warm
from fs import T0, Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, failures, main, say, tally

LIKES, WHAT, SECONDS = int(os.environ.get("LIKES", 5000)), os.environ.get("WHAT", "edit 4000"), int(os.environ.get("APART", 40))


def run():
    with Cluster(launcher(), "--memory-gb", "10", "--shards", "4") as c:
        warm(c)
        c.save([checkin(1000 + i, i) for i in range(2000)])
        on, answers = True, collections.Counter()

        def likes():
            began, size = time.time(), LIKES // 10
            for n in itertools.takewhile(lambda _: on, itertools.count()):
                time.sleep(max(0, began + n / 10 - time.time()))
                line = '{"id":%d,"actor":%d,"time":%d,"type":"like","post":{"author":%d,"id":%d}}'
                body = "\n".join(line % (i, 10**5 + i % 9999, T0, 1000 + i % 2000, i % 2000) for i in range(n * size, n * size + size))
                answers[c.post(body.encode(), "west-gateway-2")[0]] += 1

        if not CONTROL:
            threading.Thread(target=likes, daemon=True).start()
        users = Traffic(c, gateway="west-gateway-1")
        with App(c, "Backfill.java") as app:
            app.ask("ready")
            time.sleep(12)
            say("before the cut, the west's reads:", tally(users.reads))
            c.run("local", "partition")
            time.sleep(3)
            app.ask(WHAT)
            for _ in range(4):
                time.sleep((SECONDS - 3) / 4)
                app.ask("saved, failed")
        c.save([checkin(1, 100, 888)])
        c.run("local", "heal")
        healed = time.time()
        until(lambda: c.checkins(888, "west-gateway-2") == 1, 120)
        took = time.time() - healed
        time.sleep(2)
        on = False
        users.stop()
    failed = failures(users.reads, healed)
    verdict(
        took <= 10 and not failed,
        "the west caught up in %.1f s; its reads: %s; its writes: %s; its likes: %s %s"
        % (took, tally(users.reads, healed), tally(users.writes, healed), dict(answers), failed[-1][3] if failed else ""),
    )


main(run)
