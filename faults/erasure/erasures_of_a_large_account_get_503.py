"""erasure.md: `GET /v1/admin/erasures/{user}` counts the user's deleted texts, and an account is closed by a delete for each post. No limit is named.

An account with a million posts is closed in that way. The call then gets 503, "log partition 0 did not answer", at every try.
Right: 200 with the count, within a minute of trying. With `control` the account has 50,000 posts.
"""

import time

from apps_lib import FLAGS, side
from fs import T0, checkin, until
from list_nodes_lib import CONTROL, load, main, need, say
from operator_lib import Deployed

GATEWAY, USER, POSTS = "eg1", 43, 50_000 if CONTROL else 1_000_000


def body(bin):
    with Deployed(bin, side("east")[:1] + side("east")[2:], *FLAGS, "--no-tls", heap=500) as c:
        load(c, GATEWAY, POSTS, lambda i: checkin(USER, 1 + i, text="offer number %d" % i))
        load(c, GATEWAY, POSTS, lambda i: {"id": 10**7 + i, "actor": USER, "time": T0 + 10**7, "type": "delete", "post": {"author": USER, "id": 1 + i}})
        need(until(lambda: c.get(GATEWAY, "/v1/users/%d/counters" % USER)[1].get("deletes") == POSTS, 60), "the deletes do not show")
        time.sleep(5)
        need(c.get(GATEWAY, "/v1/admin/erasures/1")[0] == 200, "the call fails for an empty account")
        tries, end = 0, time.time() + 60
        while True:
            status, answer, _ = c.get(GATEWAY, "/v1/admin/erasures/%d" % USER)
            tries += 1
            if status == 200 or time.time() > end:
                break
            time.sleep(8)
        say("an empty account's call now gets %d" % c.get(GATEWAY, "/v1/admin/erasures/1")[0])
        return status == 200 and answer["waiting"] == POSTS, "try %d for %d deleted posts got %s %s" % (tries, POSTS, status, answer)


main(body)
