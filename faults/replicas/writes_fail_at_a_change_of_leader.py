"""A log's leader is frozen three times and then killed, while writers send one new and one old event in each request.

Right: every request gets 200, and counts exactly one event as saved and one as a duplicate, although the gateway had to
send some of them again. The counter then equals the requests.
"""

import itertools
import signal
import threading
import time

from fs import Cluster, checkin, launcher, until
from loss_lib import EAST, SMALL, detail, need, run, signal_all

WRITERS = 8


def main():
    with Cluster(launcher(), *SMALL, "--partitions", "1") as c:
        nodes = c.names("east", "log")
        old, ids = checkin(1, 1), itertools.count(2)
        answers, stop = [], threading.Event()

        def shows(node, line):
            return line in str(c.get(f"/v1/admin/nodes/{node}/metrics", EAST)[1])

        def leaders():
            return [node for node in nodes if shows(node, 'feedshift_log_leading{partition="0"} 1')]

        def write():
            while not stop.is_set():
                answers.append(c.post([old, checkin(2, next(ids))], EAST))

        c.save([old], EAST)
        writers = [threading.Thread(target=write, daemon=True) for _ in range(WRITERS)]
        for writer in writers:
            writer.start()
        for turn in range(4):
            time.sleep(2)
            need(until(lambda: len(leaders()) == 1, 30), "no single node leads")
            leader = leaders()
            if turn < 3:
                signal_all(c, leader, signal.SIGSTOP)
                time.sleep(2)
                signal_all(c, leader, signal.SIGCONT)
            else:
                c.kill(*leader)
        time.sleep(4)
        stop.set()
        for writer in writers:
            writer.join(30)
        others = [detail(answer) for answer in answers if answer[:2] != (200, {"saved": 1, "duplicates": 1})]
        is_whole = until(lambda: c.checkins() == len(answers) + 1, 20)
        return not others and is_whole, f"{len(others)} of {len(answers)} writes got another answer {sorted(set(others))}; all count once: {is_whole}"


run(main)
