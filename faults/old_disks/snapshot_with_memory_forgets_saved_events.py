"""guarantees.md: "never lost", "one identity" and "never backward" hold when a disk "is put back to an earlier copy".

One log and control machine is put back to a snapshot that has its memory too, so its restart proof comes back with its disk. Meanwhile the leader's
machine is down, and the third member had been cut off. The two go on without ten saved events, and take other content for one. The ten come back only
if the leader's disk does. The runbook says never to copy /dev/shm, but does not warn of such snapshots.
Right: the rival is not saved, no read lacks a saved event, and all count once the leader is back. With `control` only the disk goes back.
"""

import glob
import hashlib
import os
import shutil
import signal
import time
import uuid

from fs import checkin, until
from list_nodes_lib import CONTROL, main, need, say
from quorum_lib import Rig

HOSTS = ["e1 east 1 gateway", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "e4 east 1 log,control,row"]
LEADER, REVERTED, LAGGING = "e2", "e3", "e4"


def proofs(c, name):
    cluster = uuid.UUID(bytes=hashlib.md5(c.file["id"].encode()).digest(), version=3)
    return need(glob.glob("/dev/shm/feedshift-%s-%d-*" % (cluster, c.names().index(name))), "there is no restart proof")


def body(bin):
    with Rig(bin, HOSTS, "--shards", "2", "--partitions", "1", "--store", "row") as c:
        c.save([checkin(actor, 1) for actor in range(10)], "e1")
        need(until(lambda: c.count("e1") == 10, 20), "the first events do not show")
        need(until(lambda: c.leader(0) == c.leader(-1) == LEADER, 45), "another node leads")
        time.sleep(3)

        folder = c.folder(REVERTED)
        c.procs[REVERTED].send_signal(signal.SIGSTOP)
        shutil.copytree(folder, folder + ".snapshot")
        memory = {path: open(path, "rb").read() for path in proofs(c, REVERTED)}
        c.procs[REVERTED].send_signal(signal.SIGCONT)

        c.cut([LAGGING], ["e1", LEADER, REVERTED])
        time.sleep(3)
        c.save([checkin(actor, 2) for actor in range(10)], "e1")
        need(until(lambda: c.count("e1") == 20, 20), "the later events do not show")
        say("20 events are saved and shown")

        c.stop(LEADER, REVERTED)
        shutil.rmtree(folder)
        shutil.move(folder + ".snapshot", folder)
        for path, numbers in memory.items():
            os.remove(path)
            if not CONTROL:
                with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as f:
                    f.write(numbers)
        # The leader's machine is off, so what its kernel had queued never leaves.
        c.nft("flush chain ip quorum cuts; add rule ip quorum cuts ip saddr %s drop" % c.host(LEADER))
        c.start(REVERTED)

        took = until(lambda: c.post("e1", [checkin(99, 3, 8)])[0] == 200, 25)
        rival = c.post("e1", [checkin(3, 2, text="a rival")])
        counts = set()
        for _ in range(10 if took else 1):
            counts.add(c.count("e1"))
            time.sleep(0.5)
        say("without the leader, writes are %s, and the counter is %s" % ("taken" if took else "refused", counts))
        c.heal()
        c.start(LEADER)
        c.await_ready()
        until(lambda: c.count("e1") == 20, 15)
        right = rival[0] != 200 and counts <= {None, 20} and c.count("e1") == 20
        return right, "20 events were saved. Without the leader, other content for one of them got %s, and the counter was %s. With it, the counter is %s" % (
            rival[0],
            counts,
            c.count("e1"),
        )


main(body)
