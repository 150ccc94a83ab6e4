"""Shared helper: steady writes in the east over a link of limited bandwidth, and what the west's readers get meanwhile."""

import itertools
import threading
import time

from fs import checkin, until
from move_lib import text

THREADS = 16  # so that slow syncs do not lower the rate


class NarrowLink:
    """Small writes take `mbit` of the link. They are too small for flow control to slow them for the west's sake."""

    def __init__(self, c, mbit, text_bytes=1000):
        self.c, self.text_bytes, self.ids, self.on = c, text_bytes, itertools.count(1), True
        self.saved, self.reads = [], []
        per_write = max(1, 4000 // text_bytes)
        gap = THREADS * per_write * text_bytes / (mbit * 125_000)
        self.threads = [threading.Thread(target=self.write, args=(per_write, gap, i * gap / THREADS), daemon=True) for i in range(THREADS)]
        self.threads.append(threading.Thread(target=self.read, daemon=True))
        for thread in self.threads:
            thread.start()

    def save(self, count):
        ids = [next(self.ids) for _ in range(count)]
        self.c.save([checkin(i % 500, i, text=text(self.text_bytes)) for i in ids])
        self.saved.append(count)

    def write(self, count, gap, offset):
        due = time.time() + offset
        while self.on:
            time.sleep(max(0, due - time.time()))
            self.save(count)
            due += gap

    def read(self):
        while self.on:
            began = time.time()
            status, _, headers = self.c.get("/v1/restaurants/7/counters", "west-gateway-1")
            self.reads.append((began, status, "Feedshift-Behind" in headers))
            time.sleep(0.1)

    def judge(self, since):
        """Stops the traffic. Gives whether the west's reads were fresh from a time on and it has every event, and what was seen."""
        self.on = False
        for thread in self.threads:
            thread.join(70)
        reads = [read for read in self.reads if read[0] >= since]
        failed, behind = sum(status != 200 for _, status, _ in reads), sum(is_behind for _, _, is_behind in reads)
        has_all = until(lambda: self.c.checkins(gateway="west-gateway-1") == sum(self.saved), 3)
        saw = "of the west's %d reads, %d failed and %d were behind; it has all %d events: %s" % (len(reads), failed, behind, sum(self.saved), has_all)
        return bool(reads) and not failed + behind and has_all, saw
