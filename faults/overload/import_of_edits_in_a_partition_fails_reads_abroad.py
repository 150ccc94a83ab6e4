"""One import of long edits during a 30 s partition makes the other side refuse every read after the heal, far past the 10 s of a catch-up.

If a KiB of an edit is weighed as a like, the partition lets through 25 times the bytes of posts, which is about all that the mirror
can carry with the link up. Right: the west catches up within 10 s, and no read fails there.
With `control` the same texts are imported as posts.
"""

import collections
import itertools
import threading
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from move_lib import CONTROL, Traffic, failures, main, say, tally, text

TEXT, POSTS, BATCH, SECONDS = text(4000), 2000, 1000, 30


def line(i):
    what = '"checkin","restaurant":777' if CONTROL else '"edit","post":{"author":%d,"id":%d}' % (1000 + i % POSTS, i % POSTS)
    return '{"id":%d,"actor":%d,"time":%d,"type":%s,"text":"%s"}' % (10**6 + i, 1000 + i % POSTS, T0 + i, what, TEXT)


def run():
    with Cluster(launcher(), "--memory-gb", "10", "--shards", "4") as c:
        c.save([checkin(1000 + i, i) for i in range(POSTS)])
        users = Traffic(c, gateway="west-gateway-1")
        time.sleep(5)
        c.run("local", "partition")
        time.sleep(2)
        end, batches, answers = time.time() + SECONDS - 2, itertools.count(), collections.Counter()

        def importer():
            while time.time() < end:
                first = next(batches) * BATCH
                answers[c.post("\n".join(map(line, range(first, first + BATCH))).encode(), timeout=30)[0]] += 1

        threads = [threading.Thread(target=importer) for _ in range(2)]
        [t.start() for t in threads]
        [t.join() for t in threads]
        say("batches of 4 MB:", dict(answers))
        c.save([checkin(1, 1, 888)])
        c.run("local", "heal")
        healed = time.time()
        until(lambda: c.checkins(888, "west-gateway-2") == 1, 120)
        took = time.time() - healed
        time.sleep(2)
        users.stop()
    failed = failures(users.reads, healed)
    verdict(
        took <= 10 and not failed,
        "the west caught up in %.1f s; its reads: %s; its writes: %s %s"
        % (took, tally(users.reads, healed), tally(users.writes, healed), failed[-1][3] if failed else ""),
    )


main(run)
