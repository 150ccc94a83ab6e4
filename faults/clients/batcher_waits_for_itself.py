"""A callback of a Batcher's future that adds a follow-up event runs on the batcher's own thread. If the queue is full just then,
that thread waits for itself, and nothing is ever sent again. docs/client.md says that any thread may add.
control: the callback runs on an executor of its own."""

from clients_lib import CONTROL, App, main, warm


def body(c):
    warm(c)
    with App(c, "Chained.java") as app:
        saved, waits = app.ask("executor" if CONTROL else "plain").split()
    return saved == "60000", "%s of 60,000 futures ended; the batcher's thread waits in add: %s" % (saved, waits)


main(body)
