"""A data center of 0.12.0 is stuck on an import of blocks, and `nodes restart` waits for it in place of upgrading it.

Promise (docs/upgrading.md): a cluster is upgraded with `nodes restart`.
Trigger: after an import of 150,000 blocks, the old release's list node restarts, and never gets ready.
Control: the same pairs are mutes, so the node returns.
"""

import time

from fs import Cluster, until
from moderation_lib import failed_pages, import_pairs
from operator_lib import main
from release_lib import built


def body(bin, is_control):
    with built("4d89764b") as old, Cluster(old, "--partitions", "1", "--list-copies", "1", "--shards", "64", "--memory-gb", "9") as c:
        import_pairs(c, "mute" if is_control else "block", 150_000)
        c.kill("east-list-1")
        c.start("east-list-1")
        time.sleep(12)
        c.bin = bin
        restart = c.run("nodes", "restart", "--dc", "east", "--with-list", "--timeout", "45", timeout=300)
        is_back = restart.returncode == 0 and until(lambda: not failed_pages(c), 20)
        return bool(is_back), "the restart exited with %d: %s" % (restart.returncode, " ".join(restart.stderr.split())[-200:])


main(body)
