"""One user likes 400,000 made-up posts whose likers share a row with a real post of somebody else. That post has one liker.

Right: its list of likers still answers, in under half a second. In the control the made-up posts share another row.
"""

import os
import time

from fs import T0, checkin, ndjson, until
from operator_lib import Deployed, SetUp, main, say
from optional_lib import MAX, like, load, mix

HOSTS = ["g east 1 gateway"] + ["e%d east 1 log,control,row" % i for i in (1, 2, 3)]
FLAGS = "--no-tls", "--partitions", "1", "--shards", "1", "--content-shards", "0", "--store", "row", "--views", "likes"
LIKES = int(os.environ.get("LIKES", 400_000))


def body(bin, control):
    def lines(start, count):
        return ndjson(like(99, author, author, (mix(1) + 1 + control - mix(author)) & MAX) for author in range(start, start + count))

    def timed(path):
        began = time.time()
        return c.get("g", path)[0], round(time.time() - began, 2)

    with Deployed(bin, HOSTS, *FLAGS, heap=400) as c:
        c.save([checkin(1, 1, time=T0), like(2, 1, 1, 1), checkin(3, 1), like(2, 2, 3, 1)], "g")
        load(c, "g", 10, 10 + LIKES, lines, threads=1)
        if not until(lambda: c.get("g", "/v1/users/99/counters")[1].get("likes") == LIKES, 60):
            raise SetUp("the likes were not applied; exits: %s" % dict(c.exits))
        say("the likes are applied")
        time.sleep(3)
        seen = {limit: [timed("/v1/users/1/posts/1/likers?limit=%d" % limit) for _ in range(4)] for limit in (50, 3, 1)}
        others = {path: timed("/v1/users/3/" + path) for path in ("posts/1/likers", "posts?include=likes", "posts")}
        time.sleep(15)
        say("after 15 s of rest:", timed("/v1/users/1/posts/1/likers"), c.get("g", "/v1/users/1/posts/1/likers")[1])
        right = all(reads[-1][0] == 200 and min(took for _, took in reads) < 0.5 for reads in seen.values())
        return right, "by limit, the likers got (status, seconds) %s; another user's reads got %s; exits: %s" % (seen, others, dict(c.exits))


main(body)
