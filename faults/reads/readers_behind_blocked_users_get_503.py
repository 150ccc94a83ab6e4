"""A viewer has blocked 60,000 users, whose check-ins lie above a restaurant's only other one. 100 clients read that page as the viewer, and obey Retry-After.
Right: each of them gets the page, and another reader's calls all succeed.
control: one client reads it."""

import collections
import threading
import time

from fs import T0, until
from operator_lib import SetUp, main
from reads_lib import ids, lone_side, post

BLOCKED, SECONDS = 60_000, 20
VIEWER, FRIEND, CROWD = 900, 901, 1_000_000


def body(bin, is_control):
    with lone_side(bin) as c:
        users = range(CROWD, CROWD + BLOCKED)
        c.save([post(FRIEND, 1, T0)] + [post(user, 1, T0 + user) for user in users], "g1")
        c.save([{"id": user, "actor": VIEWER, "time": T0, "type": "block", "user": user} for user in users], "g1")
        page = "/v1/restaurants/7/feed?viewer=%d" % VIEWER
        last = "/v1/users/%d/posts/1" % users[-1]
        if not until(lambda: (c.get("g1", last)[0], c.get("g1", last + "?viewer=%d" % VIEWER)[0]) == (200, 404), 60):
            raise SetUp("the last block does not show")
        time.sleep(3)

        served, statuses, others, end = set(), collections.Counter(), collections.Counter(), time.time() + SECONDS

        def reader(number):
            while time.time() < end:
                status, answer, _ = c.get("g1", page)
                statuses[status if status != 200 or ids(answer) == [(FRIEND, 1)] else "wrong"] += 1
                if status == 200:
                    served.add(number)
                time.sleep(1)

        threads = [threading.Thread(target=reader, args=(i,)) for i in range(1 if is_control else 100)]
        [t.start() for t in threads]
        while time.time() < end:
            others[c.get("g1", "/v1/restaurants/7/feed")[0]] += 1
            time.sleep(0.1)
        [t.join() for t in threads]
        right = len(served) == len(threads) and "wrong" not in statuses and set(others) == {200}
        return right, "%d of %d readers got the page; their calls got %s, and the other's %s" % (len(served), len(threads), dict(statuses), dict(others))


main(body)
