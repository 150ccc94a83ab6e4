"""A list store whose memory was full refused writes until a move had cut its first shard over.

With `control` the store is only half full when the move starts.
"""

import time

from fs import Cluster, checkin, launcher, until, verdict
from stores_lib import is_control, migrate, run


def main():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        ids = iter(range(1, 10**9))

        def write(count):
            return c.post([checkin(next(ids), 1, text="x" * 30000) for _ in range(count)])

        def fullness():
            return c.get("/v1/admin/migration")[1]["list_store"]["fullness"]

        while fullness() < (0.5 if is_control() else 1):
            write(30)
        time.sleep(3)
        full = fullness()
        for dc in ("east", "west"):
            migrate(c, "start", dc=dc)
        began = time.time()
        status, answer, _ = write(1)
        assert until(lambda: write(1)[0] == 200, 120)
        verdict(status == 200, f"at {full:.1%} a write in the move got {status} {answer}; one was taken after {time.time() - began:.1f} s")


run(main)
