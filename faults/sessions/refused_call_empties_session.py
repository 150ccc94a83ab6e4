"""A 414 or 431 carries a new, empty Feedshift-Session, and the Java client keeps it in place of the real one.
So after one call with too long a URL, a Session no longer sees what it has saved. No fault is needed.
control: the same call with 501 subjects, which gets 400 and keeps the session."""

from clients_lib import CONTROL, App, main, warm


def body(c):
    warm(c)
    with App(c, "LongUrl.java") as app:
        app.ask("501")
        status, here, abroad = map(int, app.ask("501" if CONTROL else "2000").split())
    return here + abroad == 0, (
        "after a call that got %d, a session missed its own saved post in %d of 10 reads in "
        "the same data center and %d of 10 in the other" % (status, here, abroad)
    )


main(body)
