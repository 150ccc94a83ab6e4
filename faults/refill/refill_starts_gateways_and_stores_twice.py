"""`refill` starts a local cluster that is down. If it starts the gateways and stores first, they all have to restart, and on a busy
machine it takes minutes over twenty events.
"""

import shutil

from fs import Cluster, checkin, launcher, until
from loss_lib import EAST, SMALL, WEST, folder, need, run


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        c.save([checkin(1, id) for id in range(1, 21)], EAST)
        need(until(lambda: c.checkins(7, WEST) == 20, 30), "the events are not shown")
        need(c.run("local", "down").returncode == 0, "local down fails")
        for name in c.names("west", "log"):
            shutil.rmtree(folder(c, name) + "/log-0")
        refill = c.run("refill", "--dc", "west", "--from-stopped", timeout=240)
        need(refill.returncode == 0, "the refill fails: " + refill.stderr[-300:])
        counts = [c.checkins(7, gateway) for gateway in (EAST, WEST)]
        others = [node["name"] for node in c.file["nodes"] if "log" not in node["roles"]]
        restarted = [name for name in others if c.log(name).count("NodeCommand: Starting") != 2]
    return counts == [20, 20] and not restarted, "the sides count %s check-ins, and the refill did not start these just once: %s" % (counts, restarted)


run(main)
