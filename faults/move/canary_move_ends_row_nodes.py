"""`migrate start --shards 0` on a default local cluster ends all three row nodes with OutOfMemoryError, at every start.

1,000 users of the shard follow 60 authors, who have 250 posts each. A step guesses its run's size from its changes and
a fixed fan-out, and builds the run on the heap if the guess is under the shard's share. Nothing stops a run that turns
out larger. Here the guess is under 8 MB and the run takes over 200.

With `control` the same data is moved with all shards at once, so that each one's share is smaller than the guess.
"""

import json
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from stores_lib import dead, is_control, load, migrate, run, say

AUTHORS, POSTS, READERS = 60, 250, 1000


def shard_of(user):
    """The placement of ids among 16 shards. The script checks it against Feedshift-Shard."""
    x = (user + 0x9E3779B97F4A7C15) % 2**64
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return (x ^ x >> 31) >> 60


def main():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        # The other shards' users would only make the script slower.
        readers = [u for u in range(1000, 30000) if shard_of(u) == 0][:READERS]
        feed = "/v1/users/%d/feed" % readers[0]
        if not until(lambda: c.get(feed)[2].get("Feedshift-Shard") == "0", 30):
            raise RuntimeError("the readers are not in shard 0")
        load(c, AUTHORS * READERS, lambda i: '{"id":%d,"actor":%d,"time":%d,"type":"follow","user":%d}' % (i, readers[i // AUTHORS], T0, 1 + i % AUTHORS))
        load(c, AUTHORS * POSTS, lambda i: json.dumps(checkin(1 + i // POSTS, i)), per_request=POSTS, writers=1)
        say("loaded")
        migrate(c, "start", {} if is_control() else {"shards": [0]})
        until(lambda: dead(c) or c.get(feed)[2].get("Feedshift-Store") == "row", 200)
        if not dead(c):
            store = c.get(feed)[2].get("Feedshift-Store")
            verdict(store == "row", "no node ended, and shard 0 is served by the %s store" % store)
        time.sleep(15)
        ended = dead(c)
        print(c.log(ended[0])[-300:])
        c.start(ended[0])
        again = until(lambda: ended[0] in dead(c), 60)
        verdict(
            False,
            "%s ended, %d with OutOfMemoryError; after a restart %s %s"
            % (", ".join(ended), sum("OutOfMemoryError" in c.log(n) for n in ended), ended[0], "ended again" if again else "lived"),
        )


run(main)
