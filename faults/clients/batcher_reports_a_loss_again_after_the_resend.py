"""A user's post goes through a Batcher and is lost with the east. Their read gets 409, and the app sends the post again as it is told to.
The read with the new token gets 409 again, though docs/client.md says that this ends once "a read through this Feedshift has got it".
control: the user saves once more before the first read, so that the 409 is got with a token that was handed out after the loss."""

from clients_lib import CONTROL, App, main, warm
from lost_lib import with_the_east


def body(c):
    warm(c)
    with App(c, "BatcherUsers.java") as app:
        with_the_east(c, lambda: app.ask("save 51 51 1"))
        if CONTROL:
            app.ask("save 51 51 2")
        if app.ask("read 51 51") != "refused-409":
            raise RuntimeError("the loss was not reported")
        app.ask("save 51 51 1")
        got = app.ask("read 51 51")
    return got.endswith("posts"), "after the 409 and the resend, the user's read gave " + got


main(body)
