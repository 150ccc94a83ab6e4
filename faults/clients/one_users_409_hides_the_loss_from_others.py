"""Forty users post through one Batcher, and those posts are lost with the east. After the refill they all post again. One of them reads, and gets
the 409. The others post a third time and read with their latest token: they get 200 without the lost post, and are never told.
Users of the same batches have the same token text, and Chain.tokenOf takes one user's refused token for everybody's.
control: the one user does not read."""

import collections

from clients_lib import CONTROL, App, main, warm
from lost_lib import with_the_east


def body(c):
    warm(c)
    with App(c, "BatcherUsers.java") as app:
        app.ask("save 900 940 1")  # warms the client up
        with_the_east(c, lambda: app.ask("save 101 140 1"))
        app.ask("save 101 140 2")
        if not CONTROL and app.ask("read 140 140") != "refused-409":
            raise RuntimeError("the first reader was not told")
        app.ask("save 101 139 3")
        got = collections.Counter(app.ask("read 101 139").split())
    return set(got) == {"refused-409"}, "39 users who each saved 3 posts and lost the first read: %s" % dict(got)


main(body)
