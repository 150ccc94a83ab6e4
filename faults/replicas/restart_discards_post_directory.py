"""A clean stop and start of a quiet data center's log nodes throws away sound post directories.
They are then rebuilt from the first entry, which needs the archive. Here that is down meanwhile."""

import collections
import os
import signal
import subprocess
import time

import fs
import s3mock


def run(c, folder):
    logs = c.names("east", "log")
    rebuilt = lambda: sum(c.log(n).count("Rebuilding the post directory") for n in logs)
    for attempt in range(3):
        before, now = rebuilt(), int(time.time() * 1000)
        c.save([fs.checkin(a, now, time=now) for a in range(1, 20)])
        time.sleep(36)  # the directory is saved every 30 s
        pids = [c.node(n)["pid"] for n in logs]
        [os.kill(p, signal.SIGTERM) for p in pids]
        fs.until(lambda: not any(map(fs.alive, pids)), 20)
        os.rename(folder, folder + ".unmounted")
        up = c.run("local", "up", "--timeout", "60")
        count = rebuilt() - before
        print("local up: exit %d, %s" % (up.returncode, up.stderr.strip().splitlines()[-1:]))
        if up.returncode:  # it has stopped what it started
            starts = [subprocess.Popen([c.bin, "local", "start", n, "--dir", c.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for n in logs]
            [s.wait() for s in starts]
        answers = collections.Counter()
        for i in range(12):
            now = int(time.time() * 1000)
            answers["write %d" % c.post([fs.checkin(1 + i, now, time=now)])[0]] += 1
            answers["read %d" % c.get("/v1/users/%d/feed" % (1 + i))[0]] += 1
            answers["west write %d" % c.post([fs.checkin(50 + i, now, time=now)], "west-gateway-1")[0]] += 1
            answers["west read %d" % c.get("/v1/users/%d/feed" % (50 + i), "west-gateway-1")[0]] += 1
            time.sleep(0.3)
        unready = [n["name"] for n in c.get("/v1/admin/nodes")[1].get("nodes", []) if not n["ready"]]
        os.rename(folder + ".unmounted", folder)
        if count:
            break
    fs.verdict(
        count == 0,
        "%d of 6 replicas discarded their post directory after a clean restart. With the archive away, "
        "not ready: %s; answers: %s" % (count, unready, dict(answers)),
    )


with fs.Cluster(fs.launcher(), "--memory-gb", "6") as c:
    os.mkdir(c.top + "/archive")
    s3mock.set_archive(c, east={"local_mb": 16, "folder": c.top + "/archive"})
    s3mock.bulk(c, 48)
    run(c, c.top + "/archive")
