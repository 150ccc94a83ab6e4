"""An emptied log node ends with OutOfMemoryError while it copies a long history from its peers.

It copies faster than its identity index is written, and the difference stays on the heap. With `control` the history is a tenth as long.
"""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor

from fs import T0, Cluster, launcher, until, verdict
from move_lib import CONTROL, main, say

REQUESTS, EVENTS, EMPTIED = 100 if CONTROL else 1000, 10_000, "east-log-3"
LIKE = '{"id":"%d","actor":"%d","time":%d,"type":"like","post":{"author":"1","id":"1"}}'


def run():
    with Cluster(launcher(), "--memory-gb", "7", "--partitions", "2") as c:

        def save(request):
            draw = random.Random(request).getrandbits
            body = "\n".join(LIKE % (draw(63), 10**15 + draw(13), T0 + request * EVENTS + i) for i in range(EVENTS)).encode()
            if not until(lambda: c.post(body, ("east", "west")[request % 2] + "-gateway-1", timeout=60)[0] == 200, 300):
                raise RuntimeError("the history could not be saved")

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(save, range(REQUESTS)))
        say("the history is saved")
        c.kill(EMPTIED)
        shutil.rmtree(c.node(EMPTIED)["data_dir"])
        is_back = c.start(EMPTIED).returncode == 0
        has_ended = "OutOfMemoryError" in c.log(EMPTIED)
    verdict(is_back and not has_ended, "after %d events, %s is back: %s; it ran out of memory: %s" % (REQUESTS * EVENTS, EMPTIED, is_back, has_ended))


main(run)
