"""An app that sends batches of check-ins on a fixed schedule, however they are answered."""

import collections
import http.client
import itertools
import threading
import time

from fs import checkin, ndjson
from move_lib import say

IDS = itertools.count(1000)


class Steady:
    def __init__(self, c, gateways, per_second=3000, size=50):
        self.token, self.size, self.gap, self.calls, self.on, self.c = c.file["app_token"], size, size / per_second, [], True, c
        self.use(gateways)
        threading.Thread(target=self.loop, daemon=True).start()

    def use(self, gateways):
        self.addresses = [self.c.address(g) for g in gateways]

    def loop(self):
        began = time.time()
        for i in itertools.count():
            time.sleep(max(0, began + i * self.gap - time.time()))
            if not self.on:
                return
            threading.Thread(target=self.send, args=(self.addresses[i % len(self.addresses)],), daemon=True).start()

    def send(self, address):
        body = ndjson(checkin(10 + i % 5000, i, i % 300) for i in itertools.islice(IDS, self.size))
        began, conn = time.time(), http.client.HTTPConnection(*address, timeout=15)
        try:
            conn.request("POST", "/v1/events", body, {"Authorization": "Bearer " + self.token, "Content-Type": "application/x-ndjson"})
            r = conn.getresponse()
            code, text = r.status, r.read().decode()
        except (OSError, http.client.HTTPException) as e:
            code, text = 0, repr(e)
        conn.close()
        self.calls.append((time.time() - began, code, text))

    def watch(self, label, seconds=5):
        """Gives the statuses and the longest wait of the answers in the next seconds."""
        first = len(self.calls)
        time.sleep(seconds)
        mine = self.calls[first:]
        got, worst = dict(collections.Counter(x[1] for x in mine)), max([x[0] for x in mine] or [0])
        say(label, got, "slowest %.2f s" % worst, next((x[2][-130:] for x in mine if x[1] != 200), ""))
        return got, worst
