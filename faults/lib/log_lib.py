"""Further helpers: a disk that fails on request, settings, and a node's metrics."""

import json
import os
import shutil
import subprocess
import sys
import time

from fs import until
from paths import FIXTURES

EIO = 5
CONTROL = len(sys.argv) > 2 and sys.argv[2] == "control"


def set_up_failed(why):
    print("SET-UP FAILED: " + why, flush=True)
    sys.exit(2)


def run(main):
    """Runs a script. Any exception is a failure of the set-up."""
    try:
        main()
    except (RuntimeError, OSError, subprocess.SubprocessError, StopIteration) as e:
        set_up_failed(repr(e))


class Disks:
    """Builds diskfault.c, and gives a cluster's nodes an environment that loads it. Call it before `with`."""

    def __init__(self, cluster):
        shim = os.path.join(cluster.top, "diskfault.so")
        source = os.path.join(FIXTURES, "diskfault.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
        self.file = os.path.join(cluster.top, "rules")
        self.env = cluster.env = {"LD_PRELOAD": shim, "DISKFAULT_RULES": self.file}
        self.set()

    def set(self, ops="", path="", errno=EIO, delay_ms=0, start=0, end=0, per_mille=1000):
        with open(self.file + ".new", "w") as f:
            f.write("%s %s %d %d %d %d %d\n" % (ops, path, errno, delay_ms, per_mille, start, end) if ops else "")
        os.rename(self.file + ".new", self.file)
        time.sleep(0.1)


def change_settings(cluster, **settings):
    content = dict(cluster.file, **settings)
    with open(os.path.join(cluster.dir, "cluster.json"), "w") as f:
        json.dump(content, f)


def detail(body):
    return body.get("detail", body) if isinstance(body, dict) else body


def give_control_its_own_nodes(c, dc):
    """Before a cluster's first real start, moves one side's control role from its log nodes to its row nodes.

    A cluster with more than three log nodes is like that for most partitions.
    """
    c.run("local", "up", *c.flags, "--timeout", "1")  # writes the cluster file, and gives up at once
    c.run("local", "down")
    nodes = c.file["nodes"]
    with open(os.path.join(c.node(dc + "-log-1")["data_dir"], "new-cluster"), "rb") as f:
        marker = f.read()
    for node in nodes:
        if node["dc"] == dc and "log" in node["roles"]:
            node["roles"] = ["log"]
        elif node["dc"] == dc and "row" in node["roles"]:
            node["roles"] = ["control", "row"]
        shutil.rmtree(node["data_dir"], ignore_errors=True)
        if {"log", "control"} & set(node["roles"]):
            os.makedirs(node["data_dir"], 0o700)
            with open(os.path.join(node["data_dir"], "new-cluster"), "wb") as f:  # as `node --new-cluster` does
                f.write(marker)
    change_settings(c, nodes=nodes)


def start(c, names):
    """Starts nodes side by side, and does not wait until they are ready."""
    before = [c.node(name)["pid"] for name in names]
    commands = [subprocess.Popen([c.bin, "local", "start", name, "--dir", c.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for name in names]
    if not until(lambda: all(c.node(name)["pid"] != pid for name, pid in zip(names, before)), 120):
        set_up_failed("nodes do not start")
    return commands
