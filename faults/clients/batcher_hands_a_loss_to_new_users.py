"""One user's post goes through a Batcher and is lost when every disk is put back. The app keeps saving other, new users' posts as the cluster returns.
Those who are saved before the gateway has heard what the new era kept continue the lost chain, and their reads get 409, though they lost nothing.
control: the new users come once the cluster is up."""

import collections
import time

from clients_lib import CONTROL, App, main, warm
from lost_lib import with_all_disks


def body(c):
    warm(c)
    with App(c, "BatcherUsers.java") as app:
        with_all_disks(c, lambda: app.ask("save 51 51 1"), lambda: CONTROL or app.ask("trickle 101 160"))
        if CONTROL:
            app.ask("trickle 101 160")
        time.sleep(8)
        got = collections.Counter(app.ask("read 101 160").split())
    return set(got) == {"1-posts"}, "60 new users who lost nothing read: %s" % dict(got)


main(body)
