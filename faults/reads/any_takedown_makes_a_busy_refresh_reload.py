"""Promise (docs/api.md, Refreshing; docs/guarantees.md): a refresh of a feed with over 1,000 recent posts repeats some, and "nothing is lost". A later
page gets 410 only if a takedown "hides a recent post that the refresh had yet to show".

Trigger: a restaurant has 1,100 posts of the last minute. Between two pages of each refresh, a moderator hides some old post of a stranger, at another
restaurant. Nothing in the feed is deleted or hidden, yet every refresh ends in 410.
Control: the stranger's post is liked instead.
"""

import functools
import itertools

from fs import T0, until
from operator_lib import SetUp, main
from reads_lib import Chain, await_count, lone_side, now, post

AUTHOR, STRANGER, REFRESHES = 1, 2, 3


def body(bin, is_control):
    with lone_side(bin) as c:
        get = functools.partial(c.get, "g1")
        c.save([post(STRANGER, i, T0, restaurant=8) for i in range(REFRESHES)], "g1")
        c.save([post(AUTHOR, i, now() - 20_000 + i) for i in range(1100)], "g1")
        await_count(get, AUTHOR, "checkins", 1100)
        chain = Chain(get, "/v1/restaurants/7/feed", limit=50)
        chain.load()
        numbers = itertools.count()

        def moderate():
            i = next(numbers)
            c.save([{"id": 100 + i, "actor": STRANGER, "time": now(), "type": "like" if is_control else "hide", "post": {"author": STRANGER, "id": i}}], "g1")
            if is_control:
                await_count(get, STRANGER, "likes", i + 1)
            elif not until(lambda: get("/v1/users/%d/posts/%d" % (STRANGER, i))[0] == 451, 10, 0.05):
                raise SetUp("the takedown did not show")

        for i in range(REFRESHES):
            c.save([post(AUTHOR, 2000 + i, now())], "g1")
            await_count(get, AUTHOR, "checkins", 1101 + i)
            shown = chain.refresh(moderate)
            if shown is not None and (AUTHOR, 2000 + i) not in shown:
                return False, "a refresh left the new post out"
        if next(numbers) != REFRESHES:
            raise SetUp("a refresh had no first page")
        return chain.reloads == 0, "%d of %d refreshes got 410, although no post of their feed went away" % (chain.reloads, REFRESHES)


main(body)
