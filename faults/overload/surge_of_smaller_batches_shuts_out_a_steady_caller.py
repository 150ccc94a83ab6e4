"""In a partition's first minute, a surge of small batches takes the whole allowance, and a steady caller with larger ones gets only 429.

An app sends 20 check-ins twice a second, before the cut and after it. After the cut, another caller sends batches of 10 on 32
connections, and heeds Retry-After. Right: the steady app's writes succeed (rule 7). With `control` there is no surge.
"""

import collections
import itertools
import threading
import time

from memory_lib import T0, Cluster, checkin, launcher, verdict
from stores_lib import is_control, run


def main():
    with Cluster(launcher(), "--memory-gb", "8", "--shards", "2") as c:
        ids, stop, steady, surge = itertools.count(1), threading.Event(), [], collections.Counter()

        def batch(actor, size):
            return [checkin(actor, next(ids), T0) for _ in range(size)]

        def app():
            events = batch(1, 20)
            while not stop.is_set():
                began = time.time()
                status, _, headers = c.post(events)
                steady.append((began, status))
                events = batch(1, 20) if status == 200 else events
                time.sleep(float(headers.get("Retry-After", 0.5)))

        def heavy(actor):
            while not stop.is_set():
                status, _, headers = c.post(batch(actor, 10))
                surge[status] += 1
                time.sleep(float(headers.get("Retry-After", 0)))

        threads = [threading.Thread(target=app)]
        threads[0].start()
        time.sleep(12)
        c.run("local", "partition")
        time.sleep(4)
        threads += [threading.Thread(target=heavy, args=(100 + i,)) for i in range(0 if is_control() else 32)]
        [t.start() for t in threads[1:]]
        since = time.time()
        time.sleep(20)
        stop.set()
        [t.join() for t in threads]
    got = collections.Counter(status for began, status in steady if began > since)
    verdict(list(got) == [200], "the steady app: %s; the surge: %s" % (dict(got), dict(surge)))


run(main)
