"""Two ways to lose writes that were acknowledged."""

import os
import shutil
import signal
import subprocess
import time

from clients_lib import warm


def with_all_disks(c, write, while_down=lambda: None, copy="copy"):
    """Takes a snapshot of every disk of the running cluster, lets write() run, and puts the snapshot back."""
    pids = [n["pid"] for n in c.file["nodes"]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.2)
    data, copy = os.path.join(c.dir, "data"), os.path.join(c.top, copy)
    shutil.copytree(data, copy)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    time.sleep(5)
    written = write()
    c.run("local", "down")
    shutil.rmtree(data)
    os.rename(copy, data)
    while_down()
    c.up()
    return written


def with_the_east(c, write):
    """Lets write() run in a partition, loses the east and refills it."""
    c.run("local", "partition")
    time.sleep(4)
    write()
    east = c.names("east")
    c.kill(*east)
    c.run("local", "heal")
    for name in east:
        folder = c.node(name)["data_dir"]
        shutil.rmtree(folder)
        os.mkdir(folder, 0o700)
    starts = [subprocess.Popen([c.bin, "local", "start", n, "--dir", c.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for n in east]
    for p in starts:
        p.wait()
    r = c.run("refill", "--dc", "east", timeout=240)
    if r.returncode:
        raise RuntimeError("refill failed: " + r.stderr[-500:])
    warm(c)
    time.sleep(3)
