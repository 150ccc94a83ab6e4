"""Helpers for the scripts about the live move."""

import collections
import http.client
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time

from fs import Cluster, until

CONTROL = len(sys.argv) > 2 and sys.argv[2] == "control"
BEGAN = time.time()


def say(*what):
    print("%6.1f" % (time.time() - BEGAN), *what, flush=True)


def broken(why):
    print("SET-UP FAILED: " + str(why), flush=True)
    sys.exit(2)


def main(run):
    try:
        run()
    except (RuntimeError, OSError, subprocess.CalledProcessError) as e:
        broken(repr(e))


def status(c, dc="east"):
    got = until(lambda: next((b for s, b, _ in (c.get("/v1/admin/migration", g) for g in c.names(dc, "gateway")) if s == 200), None), 20)
    if not got:
        raise RuntimeError("no status")
    return got


def shards(c, dc="east"):
    return status(c, dc)["shards"]


def summary(c, dc="east"):
    counts = collections.Counter(
        "%s/%s e%d live=%s %s" % (s["state"], s["goal"], s["epoch"], ",".join(n[5:] for n in s["live"]), s["detail"]) for s in shards(c, dc)
    )
    return "; ".join("%d x %s" % (n, k.strip()) for k, n in counts.items())


def command(c, action, dc="east", **body):
    if not until(lambda: c.call("POST", "/v1/admin/migration/" + action, body, dc + "-gateway-1")[0] == 202, 30):
        raise RuntimeError("the command %s was not taken" % action)


def reach(c, state, which=None, seconds=120, dc="east"):
    if not until(lambda: all(s["state"] == state for s in shards(c, dc) if which is None or s["shard"] in which), seconds):
        raise RuntimeError("the shards are not %s: %s" % (state, summary(c, dc)))


def text(size):
    return os.urandom(size // 2).hex()


class Traffic:
    """Small writes and page reads on the east's first gateway. It keeps (start, seconds, status, body) of each call."""

    def __init__(self, c, write_gap=0.05, read_gap=0.05, size=100, per_write=1, readers=1, users=200, first_id=10**9, gateway="east-gateway-1"):
        self.address, self.token = c.address(gateway), c.file["app_token"]
        self.size, self.per_write, self.users = size, per_write, users
        self.ids, self.writes, self.reads, self.on = itertools.count(first_id), [], [], True
        work = ([(self.write, write_gap, self.writes)] if write_gap else []) + [(self.read, read_gap, self.reads)] * readers
        self.threads = [threading.Thread(target=self.loop, args=w, daemon=True) for w in work]
        for t in self.threads:
            t.start()

    def write(self):
        ids = [next(self.ids) for _ in range(self.per_write)]
        return (
            "POST",
            "/v1/events",
            json.dumps(
                [
                    {"id": i, "actor": 1 + i % self.users, "time": int(time.time() * 1000), "type": "checkin", "restaurant": i % 50, "text": text(self.size)}
                    for i in ids
                ]
            ),
        )

    def read(self):
        return "GET", "/v1/users/%d/posts?limit=3" % random.randint(1, self.users), None

    def loop(self, make, gap, calls):
        conn = None
        while self.on:
            method, path, body = make()
            began = time.time()
            try:
                conn = conn or http.client.HTTPConnection(*self.address, timeout=20)
                conn.request(method, path, body, {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"})
                r = conn.getresponse()
                raw = r.read()
                calls.append((began, time.time() - began, r.status, raw[:300].decode(errors="replace") if r.status != 200 else ""))
            except (OSError, http.client.HTTPException) as e:
                conn = None
                calls.append((began, time.time() - began, 0, repr(e)))
            time.sleep(gap)

    def stop(self):
        self.on = False
        for t in self.threads:
            t.join(25)


def tally(calls, since=0):
    mine = [x for x in calls if x[0] + x[1] >= since]
    return "%s, slowest %.2f s" % (dict(collections.Counter(x[2] for x in mine)), max([x[1] for x in mine] or [0]))


def failures(calls, since=0):
    return [x for x in calls if x[0] >= since and x[2] != 200]


def free_mib(folder):
    s = os.statvfs(folder)
    return s.f_bavail * s.f_frsize >> 20


class OnSmallDisk(Cluster):
    """A cluster whose whole folder is on one tmpfs. Needs the right to mount."""

    def __init__(self, bin, mib, *flags):
        super().__init__(bin, *flags)
        self.disk = os.path.join(self.top, "disk")
        os.mkdir(self.disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%dm" % mib, "tmpfs", self.disk], check=True)
        self.mounts.append(self.disk)
        self.dir = os.path.join(self.disk, "c")

    def __exit__(self, *_):
        super().__exit__()
        until(lambda: not os.path.ismount(self.disk) or subprocess.run(["umount", self.disk]).returncode == 0, 15, 1)
        shutil.rmtree(self.top, ignore_errors=True)

    def leave_free(self, mib):
        """Sizes the disk so that this much is free, as if other files had grown or gone."""
        s = os.statvfs(self.disk)
        used = (s.f_blocks - s.f_bfree) * s.f_frsize >> 20
        subprocess.run(["mount", "-o", "remount,size=%dm" % (used + mib), self.disk], check=True)
