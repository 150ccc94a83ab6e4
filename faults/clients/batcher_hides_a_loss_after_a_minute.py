"""Users post through one Batcher, and those posts are lost with the east. They post again, and once more over a minute later, before their first read.
That read got 200 without the lost post, since the batcher had left the loss out of their tokens after a minute. Once they have heard, it must end.
control: the third post comes at once."""

import collections
import time

from clients_lib import CONTROL, App, main, warm
from lost_lib import with_the_east


def body(c):
    warm(c)
    with App(c, "BatcherUsers.java") as app:
        app.ask("save 900 940 1")  # warms the client up
        with_the_east(c, lambda: app.ask("save 101 140 1"))
        app.ask("save 101 140 2")
        time.sleep(0 if CONTROL else 65)
        app.ask("save 101 140 3")
        first = collections.Counter(app.ask("read 101 140").split())
        app.ask("save 101 140 1")
        second = collections.Counter(app.ask("read 101 140").split())
    right = set(first) == {"refused-409"} and set(second) == {"3-posts"}
    return right, "40 users who had lost a post read %s, and after they had sent it again %s" % (dict(first), dict(second))


main(body)
