"""A user's first post goes through a Batcher to the west, since the east's gateways are down in a partition. They come back, and the
second post goes to the east. A read with the user's latest token then gets 200 without the first post. It should get both, or an error.
control: the link is not cut."""

import os
import time

from clients_lib import CONTROL, App, main, warm
from paths import FIXTURES


def body(c):
    warm(c)
    east = c.names("east", "gateway")
    with App(c, os.path.join(FIXTURES, "BatcherHomes.java")) as app:
        if not CONTROL:
            c.run("local", "partition")
        c.kill(*east)
        app.ask("save 1")
        for gateway in east:
            c.start(gateway)
        time.sleep(11)  # The client shuns a gateway for 10 s.
        app.ask("save 2")
        got = app.ask("read")
    return got in ("2 posts", "unavailable"), "after two saved posts, the user's latest token read: " + got


main(body)
