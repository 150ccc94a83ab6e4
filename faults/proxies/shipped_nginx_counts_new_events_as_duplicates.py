"""Behind deploy/nginx.conf, the caller learns how many events a write had saved when a gateway refused the rest.

Usage: SCRIPT bin/feedshift [control]. Needs nginx. Two of five log nodes are down during the first attempt, so only some partitions save.
The control does the same behind deploy/haproxy.cfg.
"""

import time

from apps_lib import shipped_proxy, side
from fs import checkin
from operator_lib import Deployed, SetUp, main

DOWN = "e4", "e5"
EVENTS = [checkin(actor, 1) for actor in range(50)]


def body(bin, control):
    lines = side("east") + [name + " east 1 log" for name in DOWN]
    flags = "--partitions", "5", "--shards", "2", "--store", "row"
    with Deployed(bin, lines, *flags, heap=300) as c, shipped_proxy(c, "haproxy" if control else "nginx") as url:

        def write():
            status, document = c.call(url, "POST", "/v1/events", EVENTS, conn=c.connect(url, timeout=40))[:2]
            return status, document.get("saved", 0), document.get("duplicates", 0)

        c.stop(*DOWN)
        time.sleep(5)
        first = write()
        for name in DOWN:
            c.start(name)
        c.await_ready()
        c.save([checkin(event["actor"], 2) for event in EVENTS], "eg1")
        second = write()
        if first[0] == 200 or second[0] != 200 or not second[2]:
            raise SetUp("the first attempt was not partly saved: %s, then %s" % (first, second))
        return first[1] + second[1] == len(EVENTS), "for %d new events, the status, saved and duplicates were %s, then %s" % (len(EVENTS), first, second)


main(body)
