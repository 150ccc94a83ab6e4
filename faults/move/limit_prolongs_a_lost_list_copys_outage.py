"""Verified row copies are digested again before they replace a dead list node, and `migrate limit` holds those digests back.

The shards are held at `ready`, the list node dies, and the operator gives `cutover`. Reads get 503 until the digests end.
Control: the same with no limit.
"""

import time

from fs import T0, Cluster, until
from proof_lib import CONTROL, command, load, main, reach, say, summary

USERS, POSTS, FOLLOWS = 20000, 600000, 400000


def event(i):
    if i < FOLLOWS:
        actor = i % USERS
        return {"id": i, "actor": actor, "time": T0, "type": "follow", "user": (actor + 1 + i // USERS * 97) % USERS}
    return {"id": i, "actor": i % USERS, "time": T0 + i, "type": "checkin", "restaurant": i % 500}


def body(bin):
    with Cluster(bin, "--memory-gb", "8") as c:
        load(c, FOLLOWS + POSTS, event)
        say("loaded")
        command(c, "start", cutover=False)
        reach(c, "ready")
        if not CONTROL:
            command(c, "limit", percent=1)
        time.sleep(25)  # until control no longer hurries, as it does after a fast growth of the list store
        say(summary(c))
        c.kill("east-list-1")
        began = time.time()
        command(c, "cutover")

        def is_read():
            return all(c.get("/v1/users/%d/feed" % user)[0] == 200 for user in range(40))

        while not until(is_read, 5) and time.time() - began < 60:
            say(summary(c))
        took = time.time() - began
        return took < 10, "reads failed for %.1f s after the list node died" % took


main(body)
