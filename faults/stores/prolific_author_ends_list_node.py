"""With 1.7 million posts by one author, a restarted list node ends with OutOfMemoryError at every start.

The posts fit the list store, and are served until the restart. The replay holds all of one author's headers on the
heap, twice over. The node never comes back, so all reads of its data center get 503.

With `control` the same number of posts is spread over 100 authors.
"""

from fs import T0, Cluster, launcher, until, verdict
from stores_lib import dead, is_control, load, run, say

POSTS = 1700000


def main():
    authors = 100 if is_control() else 1
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        load(c, POSTS, lambda i: '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":%d}' % (i + 1, 42 + i % authors, T0 + i * 1000, i % 1000))

        def is_served():
            status, body, _ = c.get("/v1/users/42/counters?viewer=42")
            return status == 200 and body["checkins"] == POSTS // authors and c.get("/v1/users/42/posts")[0] == 200

        if not until(is_served, 60) or dead(c):
            raise RuntimeError("the posts are not served before the restart")
        say("loaded, and served")
        for _ in range(2):
            c.kill("east-list-1")
            c.start("east-list-1")
            until(lambda: dead(c) or is_served(), 150)
            if not dead(c):
                served = is_served()
                verdict(served, "the list node lives after its restart, and %s" % ("serves" if served else "does not serve"))
        verdict(
            False,
            "%s ended at both restarts, with OutOfMemoryError %d times; another user's counters get %d"
            % (", ".join(dead(c)), c.log("east-list-1").count("OutOfMemoryError"), c.get("/v1/users/7/counters")[0]),
        )


run(main)
