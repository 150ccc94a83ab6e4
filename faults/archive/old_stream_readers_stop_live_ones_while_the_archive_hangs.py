"""While the archive is down or slow, "fresh writes, reads and restarts go on" (docs/archive.md), and a stream call answers once it has an event. Past a
bound, "that caller is refused or slowed, and the others are served" (docs/limits.md).

Trigger: the bucket stops answering reads. A job that fills an index reads the stream from its start, in four parts, and tries again a second after
each 503. Another job has caught up, and follows the stream through the same gateway. It needs nothing from the archive.
Right: the second job hears of each new like within 5 s.
The control has the same outage, and no reader of old events.
"""

import collections
import concurrent.futures
import os
import threading
import time

from apps_lib import FLAGS, side
from fs import T0, until
from operator_lib import Deployed, SetUp, main
from s3mock import Bucket

PARTS, SECONDS, ALLOWED = 4, 30, 5


class WithArchive(Deployed):
    def plan(self):
        super().plan()
        self.bucket = Bucket()
        self.edit(lambda file: file.update(archive={"east": self.bucket.setting(16)}))


def body(bin, control):
    with WithArchive(bin, side("east"), *FLAGS, "--no-https", heap=300) as c, concurrent.futures.ThreadPoolExecutor(PARTS + 1) as pool:

        def stream(query, gateway="eg1"):
            return c.get(gateway, "/v1/stream?" + query, token=c.token(admin=True), conn=c.connect(gateway, timeout=50))[:2]

        for first in range(0, 9000, 50):
            edits = [{"id": i, "actor": 500 + i % 16, "time": T0, "type": "edit", "text": os.urandom(10000).hex()} for i in range(first, first + 50)]
            c.save([dict(edit, post={"author": edit["actor"], "id": 10**9}) for edit in edits], "eg2")

        def is_archived():
            return all(0 < sum(c.metric(name, "feedshift_raft_local_bytes").values()) < 24e6 for name in c.names("east", "log"))

        if not until(is_archived, 60, 1):
            raise SetUp("the log's start has not left the disks: %s" % [c.metric(n, "feedshift_raft_local_bytes") for n in c.names("east", "log")])
        position = stream("after=now")[1]["position"]
        over, heard, statuses, old = threading.Event(), {}, collections.Counter(), collections.Counter()
        c.bucket.on_get = lambda *_: over.wait(120) and False

        def fill_index(part):
            at = "start"
            while not over.is_set():
                status, page = stream("after=%s&part=%d/%d&wait=5" % (at, part, PARTS))
                old[status] += 1
                at = page["position"] if status == 200 else at
                time.sleep(status != 200)

        def follow(at):
            while not over.is_set():
                status, page = stream("after=%s&types=like&wait=5" % at)
                statuses[page["detail"] if status == 503 else status] += 1
                if status == 200:
                    at = page["position"]
                    heard.update({int(event["id"]): time.time() for event in page["events"] if not over.is_set()})
                time.sleep(status != 200)

        try:
            pool.submit(follow, position)
            for part in range(0 if control else PARTS):
                pool.submit(fill_index, part)
            saved = []
            for id in range(SECONDS):
                c.save([{"id": id, "actor": 7, "time": T0, "type": "like", "post": {"author": 1, "id": 1}}], "eg1")
                saved.append(time.time())
                time.sleep(1)
            time.sleep(ALLOWED + 1)
            end, refused = time.time(), sum(old.values()) - old[200]
            if not control and not refused:
                raise SetUp("the readers of old events did not meet the outage: %s" % dict(old))
            if c.get("eg1", "/v1/users/7/counters")[1].get("likes") != SECONDS:
                raise SetUp("ordinary reads do not work")
            began = time.time()
            status, page = stream("after=%s&types=like" % position, "eg2")
            print("the other gateway gives %d, with %d likes, after %.1f s" % (status, len(page.get("events", [])), time.time() - began))
            delays, seen = [heard.get(id, end) - at for id, at in enumerate(saved)], dict(statuses)
            saw = "the live reader heard of %d of %d likes, the latest after %.1f s; its calls got %s" % (len(heard), SECONDS, max(delays), seen)
        finally:
            over.set()
        return max(delays) < ALLOWED, saw


main(body)
