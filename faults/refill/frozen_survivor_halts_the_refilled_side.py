"""A log leader of the survivor that was frozen through a refill wakes with a position of the lost history, and stops the refilled side.

east-log-1 is frozen just before the west is lost, holding the west's last events, which it has pulled and not yet saved. The west is refilled without them, and
takes other events. Then east-log-1 resumes, and hears from its peers 0.8 s late. Pauses of the peers keep their messages out of
its sockets, as the network would for a machine that stands still.
With `control`, it is restarted instead.
"""

import os
import re
import shutil
import signal
import subprocess
import time

from fs import Cluster, checkin, launcher, until
from loss_lib import CONTROL, SMALL, WEST, detail, folder, need, run, say, start, tail
from reports_lib import enter_private_network


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def drop_packets(sender, receivers):
    """Drops what one process sends on its present connections to some others."""
    sockets = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True, check=True).stdout
    owners = {(own, other): int(pid) for own, other, pid in re.findall(r":(\d+) +\S+:(\d+) .*pid=(\d+)", sockets)}
    links = ["%s . %s" % (own, other) for (own, other), pid in owners.items() if pid == sender and owners.get((other, own)) in receivers]
    need(links, "the leader has no connection to its peers")
    nft("table inet frozen { chain cut { type filter hook input priority 0; tcp sport . tcp dport { %s } drop; }; }" % ", ".join(links))


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        logs, frozen = c.names("west", "log"), "east-log-1"
        for id in range(1, 21):
            c.save([checkin(1, id)], WEST)
        need(until(lambda: c.checkins() == 20, 30), "the east does not show the events")
        time.sleep(6)  # the preferred leader takes over
        pid, west = c.node(frozen)["pid"], [c.node(name)["pid"] for name in logs]
        peers = [c.node(name)["pid"] for name in c.names("east", "log")[1:]]
        c.save([checkin(1, 21)], WEST)
        time.sleep(0.4)
        drop_packets(pid, peers)
        [os.kill(peer, signal.SIGSTOP) for peer in peers]
        for id in range(22, 27):  # the leader pulls all five, and none reaches its peers
            began = time.time()
            c.post([checkin(1, id)], WEST)
            time.sleep(max(0, began + 0.08 - time.time()))
        time.sleep(0.05)
        os.kill(pid, signal.SIGSTOP)
        [os.kill(each, signal.SIGKILL) for each in west]
        c.kill(*c.names("west"))
        for peer in peers:  # each gives up its connection to the frozen leader before they elect another
            os.kill(peer, signal.SIGCONT)
            time.sleep(5)
            os.kill(peer, signal.SIGSTOP)
        [os.kill(peer, signal.SIGCONT) for peer in peers]
        for name in logs:
            shutil.rmtree(folder(c, name))
        need(c.run("refill", "--dc", "west").returncode == 0, "the refill fails")
        kept = need(until(lambda: c.checkins(7, WEST), 10), "the west does not serve")
        say("the refill has kept", kept, "of 26")
        need(kept < 26, "the east had all events")
        c.save([checkin(2, id) for id in range(1, 11)], WEST)
        need(until(lambda: c.checkins() == kept + 10, 20), "the east does not show the new events")
        if CONTROL:
            c.kill(frozen)
            start(c, [frozen])
        else:
            [os.kill(peer, signal.SIGSTOP) for peer in peers]
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.8)
            [os.kill(peer, signal.SIGCONT) for peer in peers]
        nft("delete table inet frozen")
        until(lambda: "has stopped" in detail(c.get("/v1/restaurants/7/counters", WEST)), 8)
        print(tail(c, "west-log-1", 3))
        answer = c.get("/v1/restaurants/7/counters", WEST)
    return "has stopped" not in detail(answer), "the west answers " + detail(answer)[:300]


enter_private_network()
run(main)
