"""guarantees.md: "Both sides of a partition serve reads", and after a longer one a side goes on serving while it gains enough.

In a partition the west saves 9,000 posts of 30 KB, at 200 a second. Then it saves 3 million likes, which stand for the rest of a long partition.
After the heal the east gets those posts in huge steps, and fails reads for half a minute.
Right: no read of the east fails. With `control` the likes are left out, so the posts cross in the west's own cuts.
"""

import base64
import concurrent.futures
import itertools
import os
import time

from core_lib import Writers, failed, watch_reads
from fs import until
from list_nodes_lib import CONTROL, load, main, need, say
from outage_lib import HOSTS, Pinned

AUTHORS, POSTS, LIKES = 200, 9000, 3_000_000


def body(bin):
    with Pinned(bin, HOSTS, "--shards", "4", "--content-shards", "0", "--partitions", "2", "--store", "row", heap=400) as c:
        ids, now = itertools.count(1), int(time.time() * 1000)

        def post(count):
            began = time.time()
            for n in range(0, count, 10):
                time.sleep(max(0, began + n / 200 - time.time()))
                new = {"time": int(time.time() * 1000), "type": "checkin", "restaurant": 9}
                c.save([dict(new, id=next(ids), actor=1000 + (n + i) % AUTHORS, text=base64.b64encode(os.urandom(22500)).decode()) for i in range(10)], "wg")

        post(600)  # compiles the code
        need(until(lambda: c.count("eg", 9) == 600, 60), "the east does not show the first posts")
        with Writers(c, "eg", [1]):
            need(not failed(watch_reads(c, "eg", 2)[0]), "the east fails reads before the fault")
            c.cut(c.names("east"), c.names("west"))
            say("the link is cut")
            time.sleep(3)
            post(POSTS)
            say("the posts are saved")
            if not CONTROL:
                like = {"time": now, "type": "like", "post": {"author": 5, "id": 5}}
                load(c, "wg", LIKES, lambda i: dict(like, id=10**7 + i, actor=100_000 + i % 1000))
                say("the likes are saved")
            need(not failed(watch_reads(c, "eg", 2)[0]), "the east fails reads in the partition")
            c.heal()
            healed = time.time()
            counts = []
            with concurrent.futures.ThreadPoolExecutor() as pool:
                reads = pool.submit(watch_reads, c, "eg", 30)
                while not reads.done():
                    counts.append(c.count("eg", 9))
                    time.sleep(0.1)
            seen, slowest, why = reads.result()
            counts.append(until(lambda: c.count("eg", 9), 40))
            say("%.0f s after the heal, the east's count of those posts is %s" % (time.time() - healed, counts[-1]))
        shown = [600] + [count for count in counts if count]
        say("the east showed %d of the %d posts, and at most %d at once" % (shown[-1] - 600, POSTS, max(b - a for a, b in zip(shown, shown[1:]))))
        return not failed(seen), "in the 30 s after the heal, the east's reads got %s, and the slowest took %s s %s" % (seen, slowest, why)


main(body)
