"""With many partitions, plain writes end the log nodes of both data centers with OutOfMemoryError. There is no fault.

Raft keeps a 32nd of the whole heap of committed entries for each partition, not for all of them together. So 32 partitions on three
log nodes take all of it, once that much has been written. With `control` there are 8 partitions.
"""

from fs import Cluster, checkin, launcher, ndjson, until, verdict
from move_lib import CONTROL, main, text
from stores_lib import dead

PARTITIONS, REQUESTS, TEXT = 8 if CONTROL else 32, 60, text(16000)


def run():
    with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4", "--partitions", str(PARTITIONS)) as c:
        for request in range(REQUESTS):
            body = ndjson(checkin(i, i, text=TEXT) for i in range(200 * request, 200 * request + 200))
            until(lambda: dead(c) or c.post(body, timeout=10)[0] == 200, 30)
            if dead(c):
                break
        until(lambda: len(dead(c)) >= 6, 8)
        ended = dead(c)
        saw = "after %d MB of posts, nodes that ended: %s, %d of them with OutOfMemoryError; /readyz: %s" % (
            (request + 1) * 200 * len(TEXT) // 10**6,
            ended,
            sum("OutOfMemoryError" in c.log(n) for n in ended),
            [c.get("/readyz", dc + "-gateway-1")[0] for dc in ("east", "west")],
        )
    verdict(not ended, saw)


main(run)
