"""Where nodes share a machine and run as services, a backfill takes cores that the requests need.

Promise (docs/migrating.md, What protects live traffic): "The backfill uses only the cores that requests leave idle". docs/internals/move.md: on a
shared machine it runs on "idle threads, which Linux runs only on cores that nothing else wants".
Trigger: each node starts in a session of its own, as under the shipped systemd unit. Pages keep the machine busy, and a move starts.
Control: all nodes are in one session, as after `local up`, where the move was measured.
"""

import itertools

from fs import T0, checkin
from operator_lib import main
from watchers_lib import OneMachine, judge_move

USERS = 2000


def body(bin, is_control):
    with OneMachine(bin, as_services=not is_control) as c:
        follows = ({"id": k, "actor": u, "time": T0, "type": "follow", "user": 1 + (u + 7 * k) % USERS} for u in range(1, USERS + 1) for k in range(1, 101))
        posts = (checkin(1 + i % USERS, 1000 + i, i % 500, text="lunch %d" % i) for i in range(300_000))
        c.load(itertools.chain(follows, posts))
        return judge_move(c, "/v1/users/%d/feed?limit=50", USERS, 48)


main(body)
