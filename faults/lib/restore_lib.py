"""Shared helpers: archives that are filled with texts, log nodes that hand their seats on, and disks that can lose power."""

import fcntl
import glob
import os
import signal
import struct
import subprocess

from erasure_lib import SECRET
from fs import checkin, until
from sides_lib import need

LONE = ["e1 east 1 gateway,log,control,row", "e2 east 1 log,control,row", "e3 east 1 log,control,row"]
ONE = ("--store", "row", "--no-tls", "--partitions", "1", "--shards", "1", "--cut-ms", "100")


def fill_log(c, batches, rounds=1):
    """Saves 600 KB for each batch, with one secret post for each round. Gives each round's posts."""
    posts = [[checkin(5050 + round, batch + 1, text="%s %d." % (SECRET, round)) for batch in range(batches)] for round in range(rounds)]
    for batch in range(batches):
        edits = [
            dict(id=20 * batch + i + 1, actor=6, time=checkin(6, 1)["time"], type="edit", post={"author": 6, "id": 0}, text="x" * 30000) for i in range(20)
        ]
        c.save([each[batch] for each in posts] + edits, "e1")
    return posts


def objects(archive, node="*"):
    return glob.glob("%s/*/%s/log-*/raft/*.log.%s" % (archive, node, "?" * 16))


def restart_in_turn(c, names):
    for name in names:
        c.stop(name, how=signal.SIGTERM)
        c.start(name)
        c.await_ready()


def move_seats(c, old, new):
    """Adds and drains log nodes, by the runbook."""
    for name in new:
        c.must("nodes", "add", name, "east", "1", "log", "host=" + c.new_host(), "memory=1")
    c.must("nodes", "drain", "--role", "log", *old)
    c.shrink()
    c.spread()
    for name in new:
        c.start(name)
    need(until(lambda: not any(glob.glob(c.node(name)["data_dir"] + "/log-*") for name in old), 120), "the seats do not move")
    c.await_ready()


class Disk:
    """An ext4 file system in a file, mounted at a folder."""

    def __init__(self, folder, mib=900):
        self.folder, self.image = folder, folder + ".img"
        os.makedirs(folder)
        with open(self.image, "wb") as f:
            f.truncate(mib << 20)
        subprocess.run(["mkfs.ext4", "-q", self.image], check=True)
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop,noauto_da_alloc,commit=60", self.image, self.folder], check=True)

    def lose_power(self):
        """EXT4_IOC_SHUTDOWN, with no flush of the journal or of data."""
        need(os.path.ismount(self.folder), "not mounted")
        fd = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)

    def unmount(self):
        need(until(lambda: not os.path.ismount(self.folder) or subprocess.run(["umount", self.folder]).returncode == 0, 5), "no unmount")
