"""A user posts through a Batcher and reads their feed, which gives them a new token. The post is then lost with the east.
Their home feed gets 409 through the same client, the app calls noteLossHeard too, and sends the post again. The next read gets 409 again.

Usage: SCRIPT bin/feedshift [control]. In the control, the user does not read before the loss.
"""

from clients_lib import CONTROL, App, main, warm
from lost_lib import with_the_east

PROGRAM = "clients_Friends.java"


def body(c):
    warm(c)
    with App(c, PROGRAM) as app:
        with_the_east(c, lambda: [app.ask(line) for line in ["post 51 1"] + ([] if CONTROL else ["feed 51"])])
        if app.ask("feed 51") != "refused-409":
            raise RuntimeError("the loss was not reported")
        app.ask("post 51 1")
        got = app.ask("feed 51")
    return got.endswith("posts"), "after the 409 and the resend, the user's read gave " + got


main(body)
