"""runbook.md: a list node overflows onto its disk, and writes are refused "at about 210%, or sooner if that disk fills". guarantees.md: a disk that is
full may cost time or 503s, and "writes can fail when nodes do".

The east's list node cannot make a file just when it needs its first piece of overflow: its disk is out of inodes for a few seconds. From then on both
data centers refuse all writes at 100%, although the disk is sound and nearly empty.
Right: writes go on to 150% once the disk is well again. With `control` the disk's fault ends before the memory is full.
"""

import os
import subprocess
import time

from fs import checkin, until
from list_nodes_lib import CONTROL, Local, main, need, say

LIST, OVERFLOW = "east-list-1", 'feedshift_list_memory_bytes{part="overflow"}'


def body(bin):
    with Local(bin, "--shards", "4", "--list-copies", "1", "--memory-gb", "4.5") as c:
        c.stop(*c.lists())
        c.edit(lambda n: n.update(heap_mb=128) if "list" in n["roles"] else None)
        folder = c.small_disk(LIST, 1000)
        c.start_stopped()
        count = 0

        def fullness():
            return max(c.metric(n, "feedshift_control_list_fullness") for n in c.names("east", "control"))

        def write(gateway="east-gateway-1"):
            nonlocal count
            status, answer, _ = c.post([checkin(100 + i % 500, i, i % 50, text="x" * 8000) for i in range(count, count + 50)], gateway)
            count += 50 * (status == 200)
            time.sleep(0.05 if status == 200 else 0.5)
            return status, answer

        def inodes(limit):
            subprocess.run(["mount", "-o", "remount,nr_inodes=%d" % limit, folder], check=True)

        need(until(lambda: write() and fullness() > 0.8, 90, 0), "the list store did not fill")
        usage = os.statvfs(folder)
        inodes(usage.f_files - usage.f_ffree)
        began = time.time()
        if CONTROL:
            time.sleep(3)
        else:
            need(until(lambda: write() and "more bytes on the disk" in c.log(LIST), 60, 0), "the node never asked its disk")
        inodes(100000)
        say("the disk had no inodes for %.1f s, and the list store is at %.2f" % (time.time() - began, fullness()))
        if until(lambda: write() and fullness() > 1.5, 60, 0):
            return True, "writes went on to %.2f of the room" % fullness()
        answers = {dc: write(dc + "-gateway-1") for dc in ("east", "west")}
        reads = [c.get("/v1/restaurants/%d/feed?limit=1" % r)[0] for r in range(50)]
        usage = os.statvfs(folder)
        say("details: %s; reads that fail in the east: %d of 50" % ({s.get("detail") for s in c.shards()}, 50 - reads.count(200)))
        return False, "60 s after the fault the store is at %.2f, with %d MiB of overflow and %d MiB of free disk, and writes get %s" % (
            fullness(),
            c.metric(LIST, OVERFLOW) / 2**20,
            usage.f_bavail * usage.f_frsize >> 20,
            answers,
        )


main(body)
