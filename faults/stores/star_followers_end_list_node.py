"""With 1.2 million followers of one user in a shard, a restarted list node ends with OutOfMemoryError at every start.

The follows fit the list store, and are served until the restart. A replay holds all of one followee's pairs on the heap.
The cluster has 2 shards, so that few events are needed, and all followers are in one of them.

With `control` the same users follow 2,000 different users.
"""

from fs import T0, Cluster, launcher, until, verdict
from stores_lib import dead, is_control, load, run, say

FOLLOWERS = 1200000


def is_in_shard_0(user):
    x = (user + 0x9E3779B97F4A7C15) % 2**64
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return (x ^ x >> 31) >> 63 == 0


def main():
    stars = 2000 if is_control() else 1
    users = list(filter(is_in_shard_0, range(10000, 2 * FOLLOWERS + 30000)))[:FOLLOWERS]
    with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "2") as c:
        load(c, FOLLOWERS, lambda i: '{"id":1,"actor":%d,"time":%d,"type":"follow","user":%d}' % (users[i], T0, i % stars))

        def is_served():
            status, body, _ = c.get("/v1/counters?users=0,%d" % users[0])
            return status == 200 and body["users"]["0"]["followed"] == FOLLOWERS // stars

        if not until(is_served, 60) or dead(c):
            raise RuntimeError("the follows are not served before the restart")
        say("loaded, and served")
        for _ in range(2):
            c.kill("east-list-1")
            c.start("east-list-1")
            until(lambda: dead(c) or is_served(), 90)
            if not dead(c):
                served = is_served()
                verdict(served, "the list node lives after its restart, and %s" % ("serves" if served else "does not serve"))
        verdict(
            False,
            "%s ended at both restarts, with OutOfMemoryError %d times; another user's counters get %d"
            % (", ".join(dead(c)), c.log("east-list-1").count("OutOfMemoryError"), c.get("/v1/users/7/counters")[0]),
        )


run(main)
