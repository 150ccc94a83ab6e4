"""Writers that count their answers, and small helpers for the scripts about the log's leaders."""

import collections
import itertools
import json
import re
import threading
import time

from fs import T0, until
from pairs_lib import need

Answer = collections.namedtuple("Answer", "start end status body actor")


def like(actor, id):
    return {"id": id, "actor": actor, "time": T0 + id, "type": "like", "post": {"author": 1, "id": id % 50}}


def edit(actor, id, size):
    return {"id": id, "actor": actor, "time": T0 + id, "type": "edit", "post": {"author": actor, "id": 1}, "text": "x" * size}


class Writers:
    """Each sends make(actor, ids) again and again, with new events, and sends nothing twice. They end after `seconds` at most."""

    def __init__(self, c, gateway, actors, make=lambda actor, ids: [like(actor, next(ids))], pause=0.02, seconds=280):
        self.answers, self.over, self.end = [], False, time.time() + seconds
        self.threads = [threading.Thread(target=self.write, args=(c, gateway, a, make, pause), daemon=True) for a in actors]
        for thread in self.threads:
            thread.start()

    def write(self, c, gateway, actor, make, pause):
        ids, conn, token = itertools.count(1), c.connect(gateway, timeout=30), c.token()
        while not self.over and time.time() < self.end:
            events, start = make(actor, ids), time.time()
            status, body, _ = c.call(gateway, "POST", "/v1/events", events, token=token, conn=conn)
            self.answers.append(Answer(start, time.time(), status, body, actor))
            time.sleep(pause)

    def stop(self):
        self.over = True
        for thread in self.threads:
            thread.join(40)

    def since(self, start, end=float("inf")):
        return [a for a in list(self.answers) if start <= a.end and a.start <= end]


class Users(Writers):
    """One like of a new caller in each period, however the earlier ones were answered."""

    def write(self, c, gateway, actor, make, period):
        ids = itertools.count(1)

        def send(events):
            start = time.time()
            status, body, _ = c.call(gateway, "POST", "/v1/events", events)
            self.answers.append(Answer(start, time.time(), status, body, actor))

        while not self.over and time.time() < self.end:
            threading.Thread(target=send, args=(make(actor, ids),), daemon=True).start()
            time.sleep(period)


def failures(answers):
    """How often each refusal came."""
    words = lambda body: re.sub(r"\d+", "N", body.get("detail", json.dumps(body)) if isinstance(body, dict) else body)
    return dict(collections.Counter("%d %s" % (a.status, words(a.body)) for a in answers if a.status != 200))


def longest_gap(answers, start, end):
    """The longest time in which no write was saved."""
    times = sorted([start, end] + [a.end for a in answers if a.status == 200 and start < a.end < end])
    return max(b - a for a, b in zip(times, times[1:]))


def leader(c, nodes, group=0):
    return need(until(lambda: c.leader(group, nodes), 20), "group %d has no leader" % group)
