"""One log node with a nearly full disk fails writes again and again, though both of its peers have room.

It hands the lead over, but counts as fit again 35 s later, and is given the lead back as the preferred leader. The
gateway does not retry its refusal. It needs the right to mount a tmpfs. With `control`, the disk has room.
"""

import threading
import time

from fs import Cluster, checkin, launcher, verdict
from log_lib import CONTROL, detail, run


def main():
    with Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "1") as c:
        c.kill("east-log-1")
        c.small_disk("east-log-1", 400 if CONTROL else 100)  # the reserve is 128 MiB
        c.start("east-log-1")
        time.sleep(15)  # its first turn as the leader is not counted
        answers, start = [], time.time()

        def write(actor):
            for id in range(10**6):
                if time.time() > start + 115:
                    return
                status, body, _ = c.post([checkin(actor, id)])
                answers.append((time.time() - start, status, detail(body) if status != 200 else ""))
                time.sleep(0.01)

        writers = [threading.Thread(target=write, args=(actor,)) for actor in range(1, 5)]
        [w.start() for w in writers]
        [w.join() for w in writers]
        failed = [a for a in answers if "disk_full" in str(a[2])]
        turns = c.log("east-log-1").count("because its disk is nearly full")
    verdict(
        not failed,
        "%d of %d writes got 503 disk_full, in seconds %s; the full node has led and handed over %d times"
        % (len(failed), len(answers), sorted({int(a[0]) for a in failed}), turns),
    )


run(main)
