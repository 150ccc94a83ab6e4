"""A node sizes its cache by the whole machine if its cgroup v2 limit is on a parent, as on a systemd slice, or is memory.high.

The cgroup files are stand-ins, laid over the node's own /proc entries in a private mount namespace. No real cgroup is
touched, and the cache stays empty. It needs the right to mount.
"""

import json
import os
import random
import re
import shutil
import socket
import subprocess
import tempfile
import urllib.request

import fs

LIMIT_MIB = 1024
OVERLAY = 'for f in cgroup mountinfo; do mount --bind "$0/$f" /proc/$$/$f; done; mount --bind "$0/cgroups" /proc/cgroups; exec "$@"'


def put(path, text):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "w") as out:
        out.write(text + "\n")


def free_port():
    """One that nobody on this machine listens on, nor on the two that go with it."""
    while True:
        port = random.randrange(20000, 29000)
        try:
            for more in (0, 1000, 2000):
                with socket.socket() as s:
                    s.bind(("", port + more))
            return port
        except OSError:
            pass


def cache_mib(bin, top, limited):
    fake = tempfile.mkdtemp(dir=top)
    controllers = "cpuset cpu io memory pids"
    put(
        fake + "/cgroups",
        "#subsys_name\thierarchy\tnum_cgroups\tenabled\n" + "\n".join(n + "\t0\t3\t1" for n in ("cpuset", "cpu", "cpuacct", "blkio", "memory", "pids")),
    )
    put(fake + "/cgroup", "0::/feeds.slice/node.service")
    put(fake + "/mountinfo", "22 1 8:1 / / rw,relatime - ext4 /dev/root rw\n30 22 0:26 / %s/tree rw,relatime - cgroup2 cgroup2 rw" % fake)
    put(fake + "/tree/cgroup.controllers", controllers)
    for group in ("feeds.slice", "feeds.slice/node.service"):
        for name, text in (
            ("memory.max", "max"),
            ("memory.high", "max"),
            ("memory.current", "0"),
            ("cpu.max", "max 100000"),
            ("cgroup.controllers", controllers),
        ):
            put("%s/tree/%s/%s" % (fake, group, name), text)
    put("%s/tree/%s" % (fake, limited), str(LIMIT_MIB << 20))
    config, port = os.path.join(fake, "cluster.json"), free_port()
    put(
        fake + "/hosts",
        "\n".join("%s%d %s 1 host=127.0.0.%d memory=1" % (dc[0], i, dc, i + 4 * k) for k, dc in enumerate(("east", "west")) for i in range(1, 5)),
    )
    subprocess.run(
        [bin, "deploy", fake + "/hosts", "--out", config, "--no-tls", "--port", str(port), "--http-port", str(port + 1000), "--data-dir", fake + "/data"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    with open(config) as f:
        node = next(n for n in json.load(f)["nodes"] if "row" in n["roles"] and "gateway" not in n["roles"])
    process = subprocess.Popen(
        ["unshare", "--mount", "--propagation", "private", "sh", "-ec", OVERLAY, fake, bin, "node", "--config", config, "--name", node["name"], "--metrics"],
        stderr=open(fake + "/log", "w"),
    )

    def read():
        try:
            text = (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open("http://%s:%d/metrics" % (node["host"], node["port"] + 2000), timeout=5)
                .read()
                .decode()
            )
        except OSError:
            return None
        return re.search(r"^feedshift_node_cache_limit_bytes (\S+)", text, re.M)

    try:
        found = fs.until(read, 40)
        assert found, open(fake + "/log").read()[-800:]
    finally:
        process.kill()
        process.wait()
    mib = int(float(found.group(1))) >> 20
    print("%s at %d MiB: a heap of %d MiB and a cache of %d" % (limited, LIMIT_MIB, node["heap_mb"], mib), flush=True)
    return mib


top = tempfile.mkdtemp(prefix="fsbug-")
try:
    own, parent, high = (
        cache_mib(fs.launcher(), top, limited)
        for limited in ("feeds.slice/node.service/memory.max", "feeds.slice/memory.max", "feeds.slice/node.service/memory.high")
    )
finally:
    shutil.rmtree(top)
assert own < LIMIT_MIB, "the stand-in files were not read"
fs.verdict(
    max(parent, high) < LIMIT_MIB,
    "under a limit of %d MiB the cache may take %d MiB if it is the node's own memory.max, "
    "%d if it is its parent's, and %d if it is memory.high" % (LIMIT_MIB, own, parent, high),
)
