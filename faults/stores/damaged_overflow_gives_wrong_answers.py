"""guarantees.md: the promises "hold when a disk ... has damaged bytes". A list node's overflow is read back with no checksum.

A list node is past 100% of its memory. The system puts the overflow's pages on the disk, one bit of a post's text flips there, and the post is read.
The answer is 200 with a text that nobody wrote, and nothing notices.
Right: the saved text, or no 200. With `control` the pages go to the disk, and nothing is damaged.
It needs the right to mount a loop device.
"""

import ctypes
import mmap
import os
import re
import subprocess
import time

from fs import checkin, until
from list_nodes_lib import CONTROL, Local, main, need, say

LIST, OVERFLOW = "east-list-1", 'feedshift_list_memory_bytes{part="overflow"}'
MADV_PAGEOUT, PROCESS_MADVISE = 21, 440


def text(i):
    return "post %06d gives 5 stars " % i + "x" * 8000


def page_out(pid, folder):
    """Does to the overflow's pages what the system does when it is short of memory."""
    subprocess.run(["sync", "-f", folder], check=True)
    with open("/proc/%d/maps" % pid) as f:
        ranges = [[int(n, 16) for n in line.split()[0].split("-")] for line in f if folder in line]
    need(ranges, "the list node maps no file of its folder")
    pidfd = os.pidfd_open(pid)
    for start, end in ranges:
        span = (ctypes.c_size_t * 2)(start, end - start)
        need(ctypes.CDLL(None).syscall(PROCESS_MADVISE, pidfd, span, ctypes.c_size_t(1), MADV_PAGEOUT, 0) > 0, "process_madvise failed")
    os.close(pidfd)


def body(bin):
    with Local(bin, "--shards", "4", "--list-copies", "1", "--memory-gb", "4.5") as c:
        c.stop(*c.lists())
        c.edit(lambda n: n.update(heap_mb=128) if "list" in n["roles"] else None)
        image = c.ext4_disk(LIST, 600)
        c.start_stopped()
        count, more = 0, 12
        while more:
            c.save([checkin(100 + i % 500, i, i % 50, text=text(i)) for i in range(count, count + 100)])
            count += 100
            more -= c.metric(LIST, OVERFLOW) > 0
            need(count < 20000, "the list node never overflowed")
        time.sleep(4)
        say("%d posts are saved, and the overflow has %d MiB" % (count, c.metric(LIST, OVERFLOW) / 2**20))
        page_out(c.node(LIST)["pid"], c.node(LIST)["data_dir"])
        with open(image, "r+b") as f, mmap.mmap(f.fileno(), 0) as disk:
            found = {int(m.group(1)): m.end() - 7 for m in re.finditer(rb"post (\d{6}) gives 5 stars", disk)}
            need(len(found) >= 100, "the disk has only %d of the texts" % len(found))
            # Some are garbage, and the gateway has cached others, so it takes many.
            victims = sorted(found)[:: len(found) // 100][:100]
            for i in [] if CONTROL else victims:
                disk[found[i]] ^= 4
            disk.flush()
        say("the disk has %d texts, and %d of them got one wrong bit" % (len(found), 0 if CONTROL else len(victims)))
        wrong, right = [], 0
        for i in victims:
            status, post, _ = c.get("/v1/users/%d/posts/%d" % (100 + i % 500, i))
            right += status == 200 and post["text"] == text(i)
            if status == 200 and post["text"] != text(i):
                wrong.append(post["text"][:25])
            need(until(lambda: c.get("/v1/users/%d/posts/%d" % (100 + i % 500, i), "west-gateway-1")[1].get("text") == text(i), 10), "the west lacks it")
        say("warnings of %s: %s" % (LIST, [line[-150:] for line in c.log(LIST).splitlines() if "WARN" in line or "ERROR" in line][-3:]))
        return not wrong, "of %d reads in the east, %d gave the saved text and %d gave 200 with another: %s" % (len(victims), right, len(wrong), wrong[:2])


main(body)
