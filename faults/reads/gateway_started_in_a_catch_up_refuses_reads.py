"""A gateway that starts after a partition's heal answers 503 for the rest of a long catch-up, while the other gateway serves.

Only a gateway that saw the link fail counts the sides as parted. The east takes follows while the link is cut, and the west's list
node then runs for only a part of the time, to make the catch-up long. Control: the gateway restarts before the heal.
"""

import itertools
import os
import signal
import threading
import time

from fs import T0, Cluster, checkin, launcher
from loss_lib import CONTROL, WEST, need, run

CUT_SECONDS = 60
# More would leave the starved node too much to gain on, and then both gateways rightly refuse reads.
FOLLOWS_PER_SECOND = 2000
RESTARTED = "west-gateway-2"
COUNTERS = "/v1/restaurants/7/counters"


def follow(c, starts, end):
    while time.time() < end:
        first = next(starts)
        time.sleep(max(0, end - CUT_SECONDS + first / FOLLOWS_PER_SECOND - time.time()))
        c.post([{"id": i, "actor": 1000 + i // 20, "time": T0, "type": "follow", "user": 1 + i % 200} for i in range(first, first + 100)])


def starve(pid, over):
    while not over.wait(0.02):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.2)
        os.kill(pid, signal.SIGCONT)


def main():
    with Cluster(launcher(), "--memory-gb", "9", "--shards", "4") as c:
        c.save([checkin(1 + i % 200, i) for i in range(4000)])
        c.run("local", "partition")
        follow(c, itertools.count(0, 100), time.time() + CUT_SECONDS)
        c.kill(RESTARTED)
        if CONTROL:
            c.start(RESTARTED)
        over = threading.Event()
        threads = [threading.Thread(target=starve, args=(c.node(c.names("west", "list")[0])["pid"], over))]
        threads[0].start()
        try:
            c.run("local", "heal")
            healed, answers = time.time(), []
            if not CONTROL:
                threads.append(threading.Thread(target=c.start, args=(RESTARTED,)))
                threads[1].start()
            while time.time() < healed + 90:
                restarted, (status, _, headers) = c.get(COUNTERS, RESTARTED), c.get(COUNTERS, WEST)
                if status == 200 and "Feedshift-Behind" not in headers:
                    break
                # Any gateway needs some seconds to start.
                if status == 200 and restarted[0] and time.time() > healed + 10:
                    answers.append((time.time() - healed, *restarted[:2]))
                time.sleep(0.2)
            took = time.time() - healed
        finally:
            over.set()
            [thread.join() for thread in threads]
    need(len(answers) >= 3, "the catch-up took %.0f s, and %s served too little of it" % (took, WEST))
    refused = [answer for answer in answers if answer[1] != 200]
    return not refused, "the catch-up took %.0f s; %s refused %d of the %d reads that %s served %s" % (
        took,
        RESTARTED,
        len(refused),
        len(answers),
        WEST,
        refused[-1:],
    )


run(main)
