"""Nodes that `nodes list` calls `drained` may be stopped, and draining all of a target's nodes gives it up (P237).

A second move waits with `disk is short`. The operator gives the target up by draining its nodes, which is accepted.
Then the disk gains room. The control rolls back before the drain. It needs the right to mount.
"""

import os
import subprocess
import time

from fs import checkin, until
from moves_lib import TARGET, Small
from operator_lib import SetUp, main


def body(bin, control):
    with Small(bin) as c:
        c.save([checkin(actor, 1) for actor in range(100)], "e1")
        disk = os.path.join(c.top, "data", "t1")
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk], check=True)
        try:
            return give_up(c, disk, control)
        finally:
            subprocess.run(["umount", "--lazy", disk])


def give_up(c, disk, control):
    c.reshard(TARGET, 3)
    c.await_opening()
    c.command("start")
    if not until(lambda: "disk is short" in c.summary(), 20):
        raise SetUp("the move does not wait: " + c.summary())
    if control:
        c.command("rollback")
        c.must_reach("idle")
    drain = c.run("nodes", "drain", *TARGET)
    if drain.returncode:
        return True, "the drain was refused: " + drain.stderr.strip()
    c.spread()
    time.sleep(2)
    lines = [line for line in c.must("nodes", "list").stdout.splitlines() if line.split()[0] in TARGET]
    print("\n".join(lines))
    if not all(line.endswith("drained") for line in lines):
        return True, "the nodes are not called drained"
    subprocess.run(["mount", "-o", "remount,size=900m", disk], check=True)
    until(lambda: c.status()["reshard"]["serving"] == 1, 12)
    serving = c.status()["reshard"]["serving"]
    c.stop(*TARGET)
    time.sleep(8)
    pages = c.pages(3)
    return serving == 0 and set(pages) == {200}, "row store %d serves, and 8 s after the drained nodes stopped, pages got %s: %s" % (
        serving,
        pages,
        c.summary(),
    )


main(body)
