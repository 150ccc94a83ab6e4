"""The Java client blames the gateway for a 503 that is about one session. In a partition, one read with a cookie from the west
makes it shun every healthy east gateway, so all other users' calls go to the west for 10 s. An east user who writes then has
writes on both sides, and can read nowhere until the link returns. A user with no cookie misses their own saved post.
control: the same partition, without the visitor's read."""

import time

from clients_lib import CONTROL, App, main, warm
from fs import checkin


def body(c):
    warm(c)
    with App(c, "Shunned.java") as app:
        app.ask("read 9")
        c.run("local", "partition")
        time.sleep(5)
        status, _, headers = c.post([checkin(50, 1)], "west-gateway-1")
        if [status, app.ask("post 10 1"), app.ask("post 11 1"), app.ask("read 10")] != [200, "saved", "saved", "posts 1"]:
            raise RuntimeError("the partitioned sides do not serve")
        if not CONTROL:
            app.ask("cookie 50 " + headers["Feedshift-Session"])
        own = app.ask("no-cookie 11")
        app.ask("post 10 2")
        ready = [c.get("/readyz", g)[0] for g in c.names("east", "gateway")]
        in_west = c.get("/v1/users/10/posts/2?viewer=10", "west-gateway-1")[0] == 200
        time.sleep(11)
        later = app.ask("read 10")
    return not in_west and later == "posts 2" and own == "posts 1", (
        "east /readyz %s; an east user's write went to the %s; their read 11 s later gave %r; another east user's own post: %r"
        % (ready, "WEST" if in_west else "east", later[:70], own)
    )


main(body)
