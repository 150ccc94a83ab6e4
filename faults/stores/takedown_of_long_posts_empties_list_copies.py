"""Promise (docs/architecture.md, docs/limits.md): "No single event can be heavy". On a list node "garbage does not count: while it fills the reserve,
the node waits", and a copy is emptied only once live data has passed the room, the overflow and the reserve.

Trigger: the list store is four fifths full, mostly with the long reviews of a few spammers. Moderators take them down with one ordinary write of
hides. The list nodes of both data centers empty copies that serve, so other users' pages get 503, and all writes are refused with "the list store is
full". There is no fault, and no other load.
Control: the same number of hides, of short posts.
"""

import base64
import random
import time

from fs import T0, Cluster, checkin, until
from lopsided_lib import Bystanders, dead_nodes, import_events
from operator_lib import SetUp, main

POSTS, SPAMMERS, TEXT_BYTES = 7000, range(1000, 1008), 30000

# An emptied copy is down while it replays the log. These make the log long enough for that to outlast a read's patience.
LIKES = 4_000_000
LIKE = '{"id":%d,"actor":%d,"time":%d,"type":"like","post":{"author":1000,"id":0}}'


def author(i):
    return SPAMMERS[i % len(SPAMMERS)]


def review(i):
    text = base64.b64encode(random.randbytes(TEXT_BYTES * 3 // 4)).decode()
    return {"id": i, "actor": author(i), "time": T0 + i, "type": "review", "restaurant": i % 500, "rating": 1, "text": text}


def body(bin, is_control):
    with Cluster(bin, "--list-copies", "1", "--memory-gb", "4.5") as c:
        import_events(c, (LIKE % (i, 5000 + i % 1000, T0 + i) for i in range(LIKES)))
        import_events(c, map(review, range(POSTS)))
        import_events(c, (checkin(author(i), POSTS + i, restaurant=i % 500) for i in range(POSTS)))

        def fullness():
            return c.get("/v1/admin/migration")[1]["list_store"]["fullness"]

        with Bystanders(c) as others:
            others.require_calm()
            before = fullness()
            if not 0.7 < before < 0.85:
                raise SetUp("the list store is %.0f%% full" % (100 * before))
            first = POSTS if is_control else 0
            began = time.time()
            hides = [
                {"id": 2 * POSTS + i, "actor": author(i), "time": T0, "type": "hide", "post": {"author": author(i), "id": first + i}} for i in range(POSTS)
            ]
            status = c.post(hides)[0]
            if status not in (200, 429, 503):
                raise SetUp("the hides got %d" % status)
            if not until(lambda: c.get("/v1/users/%d/posts/%d" % (author(0), first))[0] == 451, 60):
                raise SetUp("the first post was not taken down")
            time.sleep(5)
            until(lambda: not others.failures(time.time() - 5), 60)
        emptied = {name: c.log(name).count("waits: memory is short") for name in c.names("east", "list") + c.names("west", "list")}
        return not others.failures(began), "%d hides (%d) at %.0f%% full, and %.0f%% afterwards: %s. Copies that lacked memory: %r. Dead nodes: %r" % (
            POSTS,
            status,
            100 * before,
            100 * fullness(),
            others.summary(began),
            emptied,
            dead_nodes(c),
        )


main(body)
