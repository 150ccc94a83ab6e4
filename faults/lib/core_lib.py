"""Steady light traffic for the scripts of partial outages."""

import collections
import itertools
import threading
import time

from operator_lib import SetUp

IDS = itertools.count(1)


class Writers:
    """Each actor saves five check-ins a second at a gateway, in a thread of its own."""

    def __init__(self, c, gateway, actors):
        self.c, self.gateway, self.over, self.answers = c, gateway, False, collections.Counter()
        self.threads = [threading.Thread(target=self.write, args=(actor,), daemon=True) for actor in actors]

    def write(self, actor):
        while not self.over:
            event = {"id": next(IDS), "actor": actor, "time": int(time.time() * 1000), "type": "checkin", "restaurant": 7}
            self.answers[self.c.post(self.gateway, [event])[0]] += 1
            time.sleep(0.2)

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.over = True
        for thread in self.threads:
            thread.join()


def watch_reads(c, gateway, seconds, path="/v1/users/999/feed"):
    """Starts four reads a second. Gives a count of their outcomes, the slowest one's seconds, and the last refusal."""
    seen, took, why = collections.Counter(), [0], [""]

    def read():
        began = time.time()
        status, body, headers = c.get(gateway, path)
        seen["200 behind" if status == 200 and headers.get("Feedshift-Behind") else str(status)] += 1
        took.append(time.time() - began)
        if status != 200:
            why.append(body.get("detail") if isinstance(body, dict) else body)

    threads = [threading.Thread(target=read) for _ in range(int(4 * seconds))]
    for thread in threads:
        thread.start()
        time.sleep(0.25)
    for thread in threads:
        thread.join()
    return dict(seen), round(max(took), 1), why[-1]


def failed(seen):
    return sum(count for outcome, count in seen.items() if not outcome.startswith("200"))


def control_leader(c, dc):
    leader = c.leader(-1, c.names(dc, "control"))
    if not leader:
        raise SetUp("control has no leader")
    return leader


def replicas(c, dc, partition):
    return [n for n in c.names(dc, "log") if '{group="%d"}' % partition in c.metric(n, "feedshift_raft_leading")]
