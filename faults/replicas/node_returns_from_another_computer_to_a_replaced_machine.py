"""e3 crashes, and starts on a second computer with the same address. There it answers the replacement of e4, whose old machine is
cut off and runs on. It then returns to the first computer, with the disk and the cluster file that it had there, and reaches only the old e4.

Right: the two acknowledge nothing. With `control`, the first computer has rebooted meanwhile.
"""

import shutil
import time

from fs import checkin, until
from operator_lib import SetUp, main
from quorum_lib import Rig

HOSTS = ["%s east 1 gateway,log,control,row" % name for name in ("e2", "e3", "e4")]


def body(bin, control):
    with Rig(bin, HOSTS, "--shards", "2", "--partitions", "1", "--store", "row") as c:
        c.save([checkin(1, 1)], "e2")
        time.sleep(2)
        folder, old_file, old_host, old_url = c.folder("e3"), c.text(), c.host("e4"), c.node("e4")["url"]
        c.stop("e3")
        shutil.copytree(folder, folder + ".first")
        first_computer = c.restart_proofs("e3")
        if not first_computer:
            raise SetUp("e3 has no restart proof")
        c.set_restart_proofs("e3", {})

        desk = c.net + "250"
        c.env["desk"] = dict(c.env["e2"], QUORUM_SOURCE=desk)
        c.cut([old_host], ["e2", "e3", desk])
        c.replace("e4")
        c.cut([old_host], ["e4"])
        c.spread()
        c.start("e3")
        c.start("e4")
        c.await_ready(seconds=120)
        c.save([checkin(1, 2), checkin(1, 3)], "e2")

        c.stop("e3")
        shutil.rmtree(folder)
        shutil.move(folder + ".first", folder)
        c.set_restart_proofs("e3", {} if control else first_computer)
        c.spread(["e3"], old_file)
        c.cut(["e3"], ["e2", "e4"])
        pair = "{ %s, %s }" % (old_host, c.host("e3"))
        c.nft("insert rule ip quorum cuts ip saddr %s ip daddr %s accept" % (pair, pair))
        c.start("e3")

        is_taken = until(lambda: c.post(old_url, [checkin(2, 1, 9)])[0] == 200, 30)
        return not is_taken, "the replaced machine %s a write" % ("acknowledges" if is_taken else "refuses")


main(body)
