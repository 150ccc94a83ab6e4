"""One unreadable file of old identities, on one log node, takes a whole data center down.

The leader of a partition cannot read a time file (EIO, as from a bad sector). Its two peers are sound. It neither
rebuilds its index nor hands over. One late event, saved in the OTHER data center, then stalls the mirror for good, so
every read in this data center gets 503. So does each repeat of an old event.

The script lowers `recent_identities`, so that identities get old soon. It needs a C compiler for diskfault.c.
With `control`, the file can be read.
"""

import glob
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from log_lib import CONTROL, Disks, change_settings, detail, run, set_up_failed


def like(id, time):
    return {"id": id, "actor": 1, "time": time, "type": "like", "post": {"author": 2, "id": 1}}


def leader_of(c, partition):
    for name in c.names("east", "log"):
        text = c.get("/v1/admin/nodes/%s/metrics" % name)[1]
        if 'feedshift_log_leading{partition="%s"} 1' % partition in str(text):
            return name


def main():
    c = Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "2")
    disks = Disks(c)
    with c:
        change_settings(c, recent_identities=100000)
        c.kill(*c.names("east", "log"))
        c.up()
        c.save([like(i, T0 + i) for i in range(1, 200001)], seconds=120)
        catalogs = lambda: glob.glob(c.dir + "/data/east-log-*/log-*/identities/old/catalog")
        if not until(lambda: len(catalogs()) == 3, 90):
            set_up_failed("no identities have become old")
        partition = catalogs()[0].split("/")[-4][4:]
        time.sleep(8)  # the preferred leader takes over
        leader = until(lambda: leader_of(c, partition), 20)
        if not leader or not until(lambda: c.checkins() == 0, 30):
            set_up_failed("the east does not serve")

        if not CONTROL:
            disks.set("r", "/%s/log-%s/identities/old/0-past.times" % (leader, partition))
        c.save([like(10**9, T0 + 500)], "west-gateway-1")  # from a phone that was offline
        c.save([checkin(1, 10**9 + 1, time=int(time.time() * 1000))], "west-gateway-1")

        start = time.time()
        seen = until(lambda: c.checkins() == 1, 60, 0.5)
        read = c.get("/v1/users/999/counters")
        repeat = c.post([like(5, T0 + 5)])
        saw = "after %.0f s: the west's check-in is %s in the east; another user's read gets %s; a repeat gets %s; %s leads" % (
            time.time() - start,
            "visible" if seen else "not visible",
            (read[0], detail(read[1]) if read[0] != 200 else ""),
            (repeat[0], detail(repeat[1])),
            leader_of(c, partition),
        )
        right = seen and read[0] == 200 and until(lambda: c.post([like(5, T0 + 5)])[0] == 200, 20)
        if not right:
            print("its log's last lines:\n" + "\n".join(c.log(leader).splitlines()[-3:]))
            c.kill(leader)
            start = time.time()
            saw += "; with that node killed, the east %s after %.0f s" % (
                "serves" if until(lambda: c.checkins() == 1, 30) else "is still down",
                time.time() - start,
            )
    verdict(right, saw)


run(main)
