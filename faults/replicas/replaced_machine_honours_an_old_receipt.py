"""A replaced machine still holds the receipt that it gave for a peer's clean stop. The two must not become a second majority.

e3 stops cleanly while only e4 answers, so e4 gives the receipt. e4 hangs and is replaced, and e3 starts again and takes writes.
Then the nodes that know of the replacement hang, the old e4 wakes, and e3 gets its stopped disk and its old cluster file back.
Right: the two acknowledge nothing, and once all is put right, every acknowledged event counts.

control: the old e4 stays down.
"""

import shutil
import signal
import time

from fs import checkin, until
from operator_lib import Deployed, main, say

HOSTS = ["e%d east 1 gateway,log,control,row" % i for i in (2, 3, 4)]


def body(bin, control):
    with Deployed(bin, HOSTS, "--store", "row", "--no-tls", "--partitions", "1", "--shards", "2") as c:
        c.save([checkin(actor, 1) for actor in range(10)], "e4")
        time.sleep(2)
        folder, old_file, old_e4 = c.node("e3")["data_dir"], c.text(), c.procs["e4"]
        old_gateway = c.node("e4")["url"]
        c.procs["e2"].send_signal(signal.SIGSTOP)
        c.stop("e3", how=signal.SIGTERM)
        shutil.copytree(folder, folder + ".copy")
        old_e4.send_signal(signal.SIGSTOP)
        c.procs["e2"].send_signal(signal.SIGCONT)
        c.stop("e2")  # so that no message about the replacement waits for the old e4

        c.replace("e4")
        c.spread()
        for name in c.names():
            c.start(name)
        c.await_ready()
        c.save([checkin(actor, 2) for actor in range(10)], "e2")

        for name in "e2", "e4":
            c.procs[name].send_signal(signal.SIGSTOP)
        c.stop("e3")
        shutil.rmtree(folder)
        shutil.move(folder + ".copy", folder)
        c.spread(["e3"], old_file)
        c.start("e3")
        if not control:
            old_e4.send_signal(signal.SIGCONT)
        forked = bool(until(lambda: c.call(old_gateway, "POST", "/v1/events", [checkin(1, 3)])[0] == 200, 25))
        say("the old e4 and e3", "acknowledged an event" if forked else "acknowledged nothing")

        old_e4.kill()
        c.stop("e3")
        c.spread()
        for name in "e2", "e4":
            c.procs[name].send_signal(signal.SIGCONT)
        c.start("e3")

        def count():
            status, got, _ = c.get("e2", "/v1/counters?restaurants=7")
            return got["restaurants"]["7"]["checkins"] if status == 200 else got

        until(lambda: count() == 20 + forked, 40)
        return not forked and count() == 20, "%s; %d events were acknowledged, and the count is %s" % (
            "there was a second majority" if forked else "there was one majority",
            20 + forked,
            count(),
        )


main(body)
