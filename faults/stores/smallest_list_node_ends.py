"""A list node with the smallest `heap_mb` that the file allows ends with OutOfMemoryError on long posts, and again at each start.

Its Java heap is a third of that, and a log node answers with chunks of 4 MiB for each partition. With `control` it has 200 MiB.
"""

from fs import Cluster, checkin, launcher, until, verdict
from stores_lib import dead, is_control, run, set_node

HEAP_MB, POSTS = 200 if is_control() else 64, 700


def main():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        set_node(c, "east-list-1", heap_mb=HEAP_MB)
        c.kill("east-list-1")
        c.start("east-list-1")
        for at in range(0, POSTS, 50):
            c.save([checkin(1 + i % 200, i, text="x" * 30000) for i in range(at, at + 50)])
        serves = lambda: c.get("/v1/counters?users=" + ",".join(map(str, range(200))))[0] == 200
        results = [bool(until(serves, 20))]
        for _ in range(2):
            if not dead(c):
                c.kill("east-list-1")
            c.start("east-list-1")
            results.append(bool(until(serves, 20)))
        errors = c.log("east-list-1").count("OutOfMemoryError")
        verdict(all(results) and not errors, "it serves, at first and after two restarts: %s; OutOfMemoryError: %d" % (results, errors))


run(main)
