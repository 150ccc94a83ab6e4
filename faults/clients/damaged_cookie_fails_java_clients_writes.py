"""P54: a write ignores a damaged session, and a read gets 400 and a new one. In the Java client, a token with a line end or a
character outside Latin-1 makes every call throw IllegalArgumentException, and the session never gets a new token.
control: the token is damaged by ASCII letters."""

import os

from clients_lib import CONTROL, App, main, warm
from paths import FIXTURES


def body(c):
    warm(c)
    with App(c, os.path.join(FIXTURES, "Cookies.java")) as app:
        got = [app.ask(tail) for tail in (["xyz"] if CONTROL else ["%0A", "%EF%BF%BD"])]
    return all(each in ("ok 400", "ok ok") for each in got), "a write and a read with a damaged token gave %s" % got


main(body)
