"""Local clusters whose list nodes have small heaps, or disks of their own."""

import concurrent.futures
import json
import os
import re
import signal
import subprocess
import sys
import time
import traceback

from fs import Cluster, alive, launcher, until, verdict
from operator_lib import Deployed

CONTROL = sys.argv[2:3] == ["control"]
BEGAN = time.time()


def say(text):
    print("%5.1f s  %s" % (time.time() - BEGAN, text), flush=True)


def need(fact, what):
    if not fact:
        raise RuntimeError(what)
    return fact


def main(body):
    """Runs `body(launcher)`, which gives (right, what it saw)."""
    try:
        right, saw = body(launcher())
    except Exception as e:
        traceback.print_exc()
        right, saw = False, "the set-up did not happen: %r" % (e,)
    verdict(right, saw)


class Local(Cluster):
    def edit(self, change):
        """Changes each node of the cluster file."""
        file = self.file
        for node in file["nodes"]:
            change(node)
        path = os.path.join(self.dir, "cluster.json")
        with open(os.open(path + ".new", os.O_WRONLY | os.O_CREAT, 0o600), "w") as out:
            json.dump(file, out)
        os.rename(path + ".new", path)

    def stop(self, *names):
        pids = [self.node(name)["pid"] for name in names]
        for pid in filter(alive, pids):
            os.kill(pid, signal.SIGTERM)
        need(until(lambda: not any(map(alive, pids)), 30, 0.05), "nodes did not stop")

    def start_stopped(self):
        """Without the flags, which would set the heaps again."""
        self.flags = ()
        self.up()

    def lists(self):
        return self.names("east", "list") + self.names("west", "list")

    def metric(self, name, series):
        status, text, _ = self.get("/v1/admin/nodes/%s/metrics" % name, name[:4] + "-gateway-1")
        found = re.findall(r"^%s\S* (\S+)$" % re.escape(series), text, re.M) if status == 200 else []
        return sum(map(float, found))

    def shards(self, dc="east"):
        status, body, _ = self.get("/v1/admin/migration", dc + "-gateway-1")
        return body["shards"] if status == 200 else []

    def ext4_disk(self, name, mib):
        """Moves a stopped node's data folder onto a file system of its own, and gives the image."""
        folder, image = self.node(name)["data_dir"], os.path.join(self.top, name + ".img")
        with open(image, "wb") as f:
            f.truncate(mib << 20)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-d", folder, image], check=True)
        subprocess.run(["mount", "-o", "loop", image, folder], check=True)
        self.mounts.append(folder)
        os.chmod(folder, 0o700)
        return image


def load(c, gateway, count, event, batch=5000, threads=3):
    """Saves event(0) ... event(count - 1) in a deployed cluster, as an import does."""
    starts = iter(range(0, count, batch))

    def send(_):
        for start in starts:
            events = [event(i) for i in range(start, min(count, start + batch))]
            need(until(lambda: c.call(gateway, "POST", "/v1/events", events)[0] == 200, 90), "could not save")

    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        list(pool.map(send, range(threads)))


class TwoLists(Deployed):
    """One data center with two list nodes, l1 and l2, of 128 MiB each."""

    def __init__(self, bin, copies):
        lines = ["eg east 1 gateway", "l1 east 1 list", "l2 east 1 list"] + ["e%d east 1 log,control,row" % n for n in (1, 2, 3)]
        super().__init__(bin, lines, "--shards", "4", "--content-shards", "0", "--partitions", "1", "--list-copies", str(copies), "--no-tls")

    def plan(self):
        super().plan()
        self.edit(lambda file: [node.update(heap_mb=128) for node in file["nodes"] if "list" in node["roles"]])
