"""A log and control machine gets back an earlier disk together with its restart proof, and its process starts anew.
Meanwhile the leader's machine is down. The third member had heard from it after the copy, and was then cut off while ten events were saved.

Right: a rival of those events is not saved, no read lacks one, and all count once the leader is back. With `control`, only the disk goes back.
"""

import shutil
import signal
import time

from fs import checkin, until
from operator_lib import SetUp, main
from quorum_lib import Rig

HOSTS = ["e1 east 1 gateway", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "e4 east 1 log,control,row"]
LEADER, REVERTED, LAGGING = "e2", "e3", "e4"


def body(bin, control):
    with Rig(bin, HOSTS, "--shards", "2", "--partitions", "1", "--store", "row") as c:
        c.save([checkin(actor, 1) for actor in range(10)], "e1")
        if not until(lambda: c.count("e1") == 10 and c.leader(0) == c.leader(-1) == LEADER, 60):
            raise SetUp("the first events do not show, or another node leads")
        time.sleep(3)

        folder = c.folder(REVERTED)
        c.procs[REVERTED].send_signal(signal.SIGSTOP)
        shutil.copytree(folder, folder + ".copy")
        memory = c.restart_proofs(REVERTED)
        c.procs[REVERTED].send_signal(signal.SIGCONT)
        if not memory:
            raise SetUp("there is no restart proof")
        time.sleep(4)

        c.cut([LAGGING], ["e1", LEADER, REVERTED])
        time.sleep(3)
        c.save([checkin(actor, 2) for actor in range(10)], "e1")
        if not until(lambda: c.count("e1") == 20, 20):
            raise SetUp("the later events do not show")

        c.stop(LEADER, REVERTED)
        shutil.rmtree(folder)
        shutil.move(folder + ".copy", folder)
        c.set_restart_proofs(REVERTED, {} if control else memory)
        # The leader's machine is off, so what its kernel had queued never leaves.
        c.nft("flush chain ip quorum cuts; add rule ip quorum cuts ip saddr %s drop" % c.host(LEADER))
        c.start(REVERTED)

        until(lambda: c.post("e1", [checkin(99, 3, 8)])[0] == 200, 25)
        rival = c.post("e1", [checkin(3, 2, text="a rival")])[0]
        meanwhile = c.count("e1")
        c.heal()
        c.start(LEADER)
        c.await_ready()
        until(lambda: c.count("e1") == 20, 15)
        right = rival != 200 and meanwhile in (None, 20) and c.count("e1") == 20
        return right, "without the leader, a rival got %s and the counter was %s. With it, the counter is %s of 20" % (rival, meanwhile, c.count("e1"))


main(body)
