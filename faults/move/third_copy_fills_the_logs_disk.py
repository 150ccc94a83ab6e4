"""A move's third row copy takes the disk space that is kept for the log, and the data center then refuses every write.

Promise: "A move never makes the log refuse a write": it leaves 512 MiB of a shared disk, and under 192 MiB it drops copies that serve nothing
(docs/internals/verification.md, Disk space). "Migration never refuses writes".
Trigger: the nodes share one machine and one disk, which has room for two row copies and the log's 512 MiB, but not for three. Then a plain `migrate
start`.
Control: the move is held, so all three copies are built before the cutover. They wait with `disk is short`, and every write is taken.
It needs the right to mount a tmpfs.
"""

import base64
import collections
import os
import subprocess
import time

from one_side_lib import Side
from operator_lib import SetUp, main, say

MIB, TEXT = 850, 20000
TEXTS = [base64.b85encode(os.urandom(TEXT * 4 // 5)).decode() for _ in range(1000)]  # packing cannot shrink them


class OnOneDisk(Side):
    def plan(self):
        super().plan()
        self.disk = os.path.join(self.top, "data")
        os.makedirs(self.disk, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=6000m", "tmpfs", self.disk], check=True)

    def __exit__(self, *more):
        subprocess.run(["umount", "-l", os.path.join(self.top, "data")])
        super().__exit__(*more)

    def free(self):
        s = os.statvfs(self.disk)
        return s.f_bavail * s.f_frsize >> 20

    def leave_free(self, mib):
        s = os.statvfs(self.disk)
        subprocess.run(["mount", "-o", "remount,size=%dm" % (((s.f_blocks - s.f_bfree) * s.f_frsize >> 20) + mib), self.disk], check=True)


def post(i, text):
    return '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":%d,"text":"%s"}' % (i, 1 + i % 5000, 1767225600000 + i, i % 100, text)


def body(bin, is_control):
    with OnOneDisk(bin, lists=1, flags=("--shards", "16", "--content-shards", "0"), one_machine=True, heaps={"list": 1600, "row": 256}) as c:
        c.load((post(i, TEXTS[i % 1000]) for i in range((MIB << 20) // TEXT)), per=45)
        time.sleep(3)
        c.leave_free(3 * MIB + 30)
        say("%d MiB are free for a move of %d MiB" % (c.free(), MIB))
        c.command("start", cutover=not is_control)
        writes, least, refusal, began, seen = collections.Counter(), c.free(), "", time.time(), ""
        while time.time() - began < 75 and sum(writes.values()) - writes[200] < 15:
            status, answer = c.post([post(10**7 + sum(writes.values()), "small")])
            writes[status] += 1
            refusal, least = answer if status != 200 else refusal, min(least, c.free())
            if sum(writes.values()) % 50 == 0:
                seen += c.summary()
                say(c.free(), "MiB free;", dict(writes), c.summary()[:300])
            time.sleep(0.2)
        say(c.summary()[:900])
        if "disk" not in seen + c.summary() and least > 512:
            raise SetUp("the disk was never short")
        if not is_control and not any(s["serving"] == "row" for s in c.status()["shards"]) and set(writes) == {200}:
            say("no shard has cut over")
        return set(writes) == {200}, "writes %s, the least free space was %d MiB %s" % (dict(writes), least, refusal)


main(body)
