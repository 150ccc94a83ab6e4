"""An import of 20,000 old events, not sorted by time, can never be saved once old identities are in a bucket that
answers in 40 ms, as S3 does. It gives up with exit code 3, and while it runs, another user's single old event gets 503.

control: the same file is sorted by time, so that neighbouring events share the pages of the archived identities.
"""

import json
import os
import random
import threading
import time

from backup_lib import CONTROL, edit_cluster_file, last_line, like, must, quick_bucket, restart_logs, set_up
from fs import T0, Cluster, launcher, ndjson, until, verdict

HISTORY, LATE, LATENCY = 1500000, 20000, 0.04
bin, rnd = launcher(), random.Random(1)
old_time = lambda: T0 + rnd.randrange((HISTORY - 600000) * 1000)
with set_up(), Cluster(bin, "--memory-gb", "4.5", "--partitions", "1") as c:
    bucket = quick_bucket()
    edit_cluster_file(c, recent_identities=100000, archive={"east": bucket.setting(16)})
    restart_logs(c, "east")
    history, late = os.path.join(c.top, "history.ndjson"), os.path.join(c.top, "late.ndjson")
    with open(history, "w") as f:
        f.writelines(json.dumps(like(1000 + i % 5000, i, T0 + i * 1000, i % 100)) + "\n" for i in range(HISTORY))
    must(c.run("import", history, timeout=280))
    archived = lambda: sum(len(v) for k, v in list(bucket.objects.items()) if ".times" in k) / 3e6
    if not until(lambda: archived() > 14, 60):
        raise RuntimeError("only %.1f MB of identities were archived" % archived())
    events = [like(1000 + i // 4, 10**9 + i, old_time()) for i in range(LATE)]  # by user, as a table may be
    if CONTROL:
        events = [dict(e, time=T0 + 1000 * 1000 + i * 1000) for i, e in enumerate(events)]
    with open(late, "wb") as f:
        f.write(ndjson(events))
    bucket.on_get = lambda *_: time.sleep(LATENCY)

    def offline_phone(id):
        return c.post([like(99, id, old_time())])[0]

    if [offline_phone(i) for i in range(3)] != [200] * 3:
        raise RuntimeError("a single old event was refused before the import")
    statuses, done = [], threading.Event()

    def other_user():
        while not done.wait(1):
            statuses.append(offline_phone(10 + len(statuses)))

    other = threading.Thread(target=other_user)
    other.start()
    began = time.time()
    result = c.run("import", late, timeout=200)
    took = time.time() - began
    done.set()
    other.join()
    refused = sum(s != 200 for s in statuses)
    verdict(
        result.returncode == 0 and refused <= 1,
        "import exited with %d after %.0f s (%s; %s); %d of another user's %d single writes were refused meanwhile"
        % (result.returncode, took, result.stdout.strip(), last_line(result)[-120:], refused, len(statuses)),
    )
