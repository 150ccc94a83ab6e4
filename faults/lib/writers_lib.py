"""Steady check-ins on a `Deployed` cluster, each read back by its author, and a verdict on whether all of them count once."""

import threading
import time

from fs import checkin, until


class Writers:
    """`with Writers(c, "e1", "w1") as writers:` has four actors write through each gateway. Each event is sent until it is saved."""

    def __init__(self, cluster, *gateways):
        self.cluster, self.over, self.is_abandoned = cluster, False, False
        self.saved, self.failed, self.wrong, self.seconds = [], [], [], []
        self.threads = [threading.Thread(target=self.write, args=(actor + 1, gateway), daemon=True) for actor, gateway in enumerate(sorted(gateways * 4))]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.is_abandoned = True
        self.stop()

    def stop(self):
        self.over = True
        for thread in self.threads:
            thread.join(60)

    def call(self, *args):
        began = time.time()
        status, answer, _ = self.cluster.call(*args)
        self.seconds.append(time.time() - began)
        if status != 200:
            self.failed.append((*args[:2], status, answer))
        return answer if status == 200 else None

    def write(self, actor, gateway):
        count, is_open = 0, False
        while not self.is_abandoned and (is_open or not self.over):
            is_open = not self.call(gateway, "POST", "/v1/events", [checkin(actor, count + 1)])
            if not is_open:
                count += 1
                self.saved.append((actor, count))
                own = self.call(gateway, "GET", "/v1/users/%d/counters?viewer=%d" % (actor, actor))
                if own and own["checkins"] != count:
                    self.wrong.append((actor, count, own["checkins"]))
            time.sleep(0.1)

    def verdict(self, *gateways):
        """Ends the writes, and gives (right, what it saw)."""
        self.stop()

        def counts():
            answers = [self.cluster.get(gateway, "/v1/restaurants/7/counters") for gateway in gateways]
            return [answer["checkins"] if status == 200 else answer for status, answer, _ in answers]

        is_whole = until(lambda: counts() == [len(self.saved)] * len(gateways), 30)
        saw = "%d events were saved, %s are counted, and %d reads were wrong" % (len(self.saved), counts(), len(self.wrong))
        return bool(is_whole and self.saved and not self.wrong), saw
