"""Users 51 and 52 follow each other in one request of a Batcher, and both follows are lost with the east.
51's session asks whether 52 follows them, and gets 409. The client books that as 52 having heard, since 52 is in the path.
52's next write gives a token without the lost chain, so 52 is never told, and their acknowledged follow stays lost.

Usage: SCRIPT bin/feedshift [control]. In the control, 51 gets the 409 from their home feed.
"""

from clients_lib import CONTROL, App, main, warm
from lost_lib import with_the_east

PROGRAM = "clients_Friends.java"


def body(c):
    warm(c)
    with App(c, PROGRAM) as app:
        with_the_east(c, lambda: app.ask("befriend 51 52"))
        if app.ask("feed 51" if CONTROL else "followsMe 51 52") != "refused-409":
            raise RuntimeError("the loss was not reported to 51")
        app.ask("post 52 1")
        got = [app.ask("feed 52"), app.ask("feed 52")]
    return "refused-409" in got, "52's reads gave %s, and their acknowledged follow is %s" % (got, c.get("/v1/users/52/follows/51")[1])


main(body)
