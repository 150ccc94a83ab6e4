"""A deployed cluster whose machines are network namespaces on one switch."""

import os
import subprocess
import sys

from fs import until
from operator_lib import Deployed

EIGHT = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]


def ip(words, inside=None):
    subprocess.run(([] if inside is None else ["nsenter", "-t", str(inside), "-n"]) + ["ip", *words.split()], check=True)


def own_network():
    """Runs this script again in a network namespace of its own. That needs root."""
    if not os.environ.get("IN_OWN_NETWORK"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
    ip("link set lo up")


class Wired(Deployed):
    """Each node has a network namespace of its own, with a cable to one switch. Call own_network first."""

    def __init__(self, bin, *flags):
        super().__init__(bin, EIGHT, "--partitions", "2", "--shards", "4", *flags)

    def new_host(self):
        self.hosts += 1
        return "10.201.0.%d" % self.hosts

    def up(self):
        self.spaces = {}
        ip("link add switch type bridge")
        ip("addr add 10.201.0.250/24 dev switch")
        ip("link set switch up")
        for name in self.names():
            self.spaces[name] = space = subprocess.Popen(["unshare", "-n", "sleep", "1800"])
            until(lambda: os.readlink("/proc/%d/ns/net" % space.pid) != os.readlink("/proc/self/ns/net"), 5, 0.01)
            ip("link add to-%s type veth peer name eth0 netns %d" % (name, space.pid))
            ip("link set to-%s master switch up" % name)
            ip("link set lo up", space.pid)
            ip("addr add %s/24 dev eth0" % self.node(name)["host"], space.pid)
            ip("link set eth0 gso_max_segs 1 up", space.pid)  # packets of their true size, as on a wire
        super().up()

    def start(self, name, *flags):
        with self.lock, open(self.machine(name, "log"), "ab") as log:
            self.wanted[name] = True
            node = [self.bin, "node", "--config", self.machine(name), "--name", name, "--metrics", *flags]
            command = ["nsenter", "-t", str(self.spaces[name].pid), "-n", *node]
            self.procs[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def __exit__(self, *_):
        super().__exit__()
        for space in getattr(self, "spaces", {}).values():
            space.kill()
            space.wait()
