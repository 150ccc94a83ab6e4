"""A west that loses power just after an acknowledgement, takes a rival on old disks, and is refilled with some of its newest ones."""

import fcntl
import glob
import os
import shutil
import signal
import struct
import subprocess
import time

from fs import T0, launcher, until
from loss_lib import CONTROL, need, say
from sickness_lib import SmallRig

EAST, WEST = ["e1", "e2", "e3"], ["w1", "w2", "w3"]
LINES = ["%s %s 1 log,control,row%s" % (n, dc, ",gateway" * (n[1] == "1")) for dc, side in (("east", EAST), ("west", WEST)) for n in side]
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def like(post, id=1):
    return {"id": id, "actor": 1, "time": T0, "type": "like", "post": {"author": 2, "id": post}}


def sh(*words):
    subprocess.run(words, check=True, capture_output=True)


class OnImages(SmallRig):
    def plan(self):
        super().plan()
        for name in WEST:
            image = self.image(name)
            sh("truncate", "-s", "3G", image), sh("mkfs.ext4", "-qF", "-m0", "-J", "size=16", "-N", "20000", image)
            os.makedirs(self.folder(name))
            self.mount(name)
            os.rmdir(self.folder(name) + "/lost+found")

    def image(self, name):
        return os.path.join(self.top, name + ".img")

    def mount(self, name):
        sh("mount", "-o", "loop,noinit_itable", self.image(name), self.folder(name))

    def signal(self, which):
        [self.procs[n].send_signal(which) for n in WEST]


def refill_with_newest_disks_of(*given):
    with OnImages(launcher(), LINES, "--shards", "2", "--partitions", "1", "--store", "row") as c:

        def likes(gateway, post):
            status, body, headers = c.get(gateway, "/v1/users/2/posts/%d/counters" % post)
            return [body["likes"]] if status == 200 and not headers.get("Feedshift-Behind") else None

        c.save([like(9, 9)], "w1")
        time.sleep(2)
        c.signal(signal.SIGSTOP)
        time.sleep(0.3)
        [sh("cp", "-a", c.folder(n), c.folder(n) + ".old") for n in WEST]
        c.signal(signal.SIGCONT)
        time.sleep(2)
        c.save([like(9, 10)], "w1")
        time.sleep(2)
        c.cut(EAST, WEST)
        time.sleep(6)
        need(until(lambda: c.leader(among=WEST) == "w1", 45), "another node leads")
        c.save([like(9, 11)], "w1")
        time.sleep(2)
        c.save([like(9, 12)], "w1")  # The marks are synced now, and so not again for a second.
        time.sleep(0.3)
        need(c.post("w1", [like(1)]) == (200, {"saved": 1, "duplicates": 0}), "the first like is not saved")
        time.sleep(0.1)
        c.signal(signal.SIGSTOP)
        for name in WEST:
            if CONTROL:
                sh("sync", "-f", c.folder(name))
            fd = os.open(c.folder(name), os.O_RDONLY)
            fcntl.ioctl(fd, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(fd)
        c.stop(*WEST)
        say("the power is cut")
        for name in WEST:
            sh("umount", c.folder(name)), c.mount(name)
            sh("cp", "-a", c.folder(name), c.folder(name) + ".newest"), sh("umount", c.folder(name))
            os.rmdir(c.folder(name)), os.rename(c.folder(name) + ".old", c.folder(name))
            [os.remove(path) for path in glob.glob("/dev/shm/feedshift-%s-%d-*" % ("?" * 36, c.names().index(name)))]
        [c.start(n) for n in WEST]
        need(until(lambda: c.run("vouch", "--dc", "west").returncode == 0, 90), "the vouch fails")
        c.save([like(2)], "w1")
        say("the rival is saved on the old disks")
        time.sleep(2)

        c.stop(*given)
        for name in given:
            shutil.rmtree(c.folder(name)), os.rename(c.folder(name) + ".newest", c.folder(name))
        c.heal()
        [c.start(name) for name in given]
        need(until(lambda: all(c.monitor(n, "/readyz")[0] for n in WEST), 150), "the nodes do not start")
        time.sleep(8)
        refill = c.run("refill", "--dc", "west", timeout=240)
        say(refill.stdout[-400:], refill.stderr[-400:])
        need(refill.returncode == 0, "the refill fails")
        time.sleep(6)
        say([name for n in WEST for name in os.listdir(c.folder(n)) if name.startswith("cut-off-log")])
        counts = {g: [need(until(lambda: likes(g, post), 30), g + " does not serve")[0] for post in (1, 2, 9)] for g in ("e1", "w1")}
    return all(got == [1, 1, 4] for got in counts.values()), "the two likes that got 200, and the four others, count %s" % counts
