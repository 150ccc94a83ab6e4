"""A second move stays in `verifying` for good, if the first move's third copy was verified after its cutover.

Promise (docs/migrating.md): `reshard`, `migrate start --wait` and `finish --wait` change the number of shards.
Trigger: in the first move, the third row copy follows the cutover, which docs/internals/verification.md calls normal. Here its node is away during
the cutover, which makes that certain. The move is finished, all nodes are sound, and then the operator reshards.
Right: `migrate start --wait` exits with 0.
Control: `migrate verify --wait` compares all three copies between the two moves.
"""

import signal

from fs import checkin, until
from operator_lib import Deployed, main, say
from pairs_lib import EAST, SMALL, need, said

TARGET = ["r1", "r2", "r3"]


def body(bin, control):
    with Deployed(bin, EAST + ["e4 east 1 list"], *SMALL) as c:
        c.save([checkin(actor, 1) for actor in range(1, 200)], "e1")
        c.procs["e3"].send_signal(signal.SIGSTOP)
        try:
            need(until(lambda: c.run("migrate", "start", "--wait").returncode == 0, 60), "the first move does not cut over")
        finally:
            c.procs["e3"].send_signal(signal.SIGCONT)
        c.await_ready()
        c.must("migrate", "finish", "--wait")
        if control:
            c.must("migrate", "verify", "--wait")
        c.put(c.hosts_file, "".join("%s east 1 row host=%s memory=1\n" % (name, c.new_host()) for name in TARGET))
        c.must("reshard", "--shards", "3", "--hosts", c.hosts_file)
        c.shrink()
        c.spread()
        for name in TARGET:
            c.start(name)
        c.await_ready()
        logs = {name: len(c.log(name)) for name in c.names(role="row")}
        move = c.run("migrate", "start", "--wait", "--patience", "60", timeout=150)
        say("digests in the second move:", {name: c.log(name)[size:].count("digested") for name, size in logs.items()})
        return move.returncode == 0, "the second move gave " + said(move)


main(body)
