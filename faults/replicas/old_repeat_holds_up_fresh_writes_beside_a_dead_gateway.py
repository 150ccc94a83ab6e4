"""While the other gateway is dead, one caller's repeat of old events on a slow disk holds up and fails every fresh write of its partition.

Promise (docs/internals/log.md): one gateway can be down with no outage, and other appends pass one whose old identities take long to read.
Trigger: one of two gateways is dead, the log leader's disk takes 100 ms for a read, and one caller repeats 100 old likes now and then.
Control: the same disk and repeats, with the other gateway alive. A low `recent_identities` and `cache_mb` stand for a long history.
"""

import glob
import random
import time

from fs import T0, checkin, launcher, until
from leaders_lib import Users, failures
from loss_lib import CONTROL, need, run, say
from sickness_lib import SmallRig

LINES = ["e%d east 1 log,control,row" % i for i in (1, 2, 3)] + ["g1 east 1 gateway", "g2 east 1 gateway"]


def like(i):
    return {"id": i, "actor": 1000 + i % 5000, "time": T0 + i, "type": "like", "post": {"author": 1, "id": 1}}


def main():
    with SmallRig(launcher(), LINES, "--shards", "2", "--partitions", "1", "--store", "row", settings={"recent_identities": 100000}) as c:
        for start in range(0, 450000, 10000):
            need(until(lambda: c.post("g1", [like(i) for i in range(start, start + 10000)])[0] == 200, 60), "cannot load")
        need(until(lambda: len(glob.glob(c.top + "/data/*/log-0/identities/old/0-past.times")) == 3, 60), "no identities are old")
        time.sleep(3)
        if not CONTROL:
            c.stop("g2")
        users = Users(c, "g1", [1], lambda actor, ids: [dict(checkin(actor, next(ids)), time=int(time.time() * 1000))], pause=0.05)
        time.sleep(5)
        leader = need(until(c.leader, 20), "no leader")
        c.disks(("r", "/%s/log-0/identities/old/" % leader, 0, 100))
        began, repeats = time.time(), []
        while time.time() < began + 20:
            start = time.time()
            repeats.append((c.post("g1", [like(random.randrange(100000)) for _ in range(100)])[0], round(time.time() - start, 1)))
            time.sleep(1)
        users.stop()
        time.sleep(6)
        say("repeats:", repeats)
        need(max(took for _, took in repeats) > 3, "the repeats were not slow")
        fresh = users.since(began)
        bad = [a for a in fresh if a.status != 200 or a.end - a.start > 1.5]
        return len(bad) < 0.02 * len(fresh), "%d of %d fresh writes failed or took over 1.5 s, at most %.1f s %s" % (
            len(bad),
            len(fresh),
            max(a.end - a.start for a in fresh),
            failures(fresh),
        )


run(main)
