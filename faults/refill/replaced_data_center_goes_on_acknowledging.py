"""A data center whose machines were all replaced and refilled is not fenced: when the old machines come back,
they pass /readyz and acknowledge writes that no serving node ever gets.

The west's machines stop answering (SIGSTOP, as when their network or their hypervisor hangs). The operator follows the runbook:
`nodes replace` for each, copy the file, start the new machines, `refill --dc west`. Then the old machines come back.
The east tells them that they were replaced, but they take that for a cut link, and serve on for ever.

control: the same, but the machines come back without having been replaced. Their writes then reach the east.
"""

import os
import signal
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, main, say


def body(bin, control):
    lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
    with Deployed(bin, lines, "--partitions", "2", "--shards", "4", "--cut-ms", "100") as c:

        def count(gateway, restaurant):
            status, got, _ = c.get(gateway, "/v1/restaurants/%d/counters" % restaurant)
            return got["checkins"] if status == 200 else None

        east, west = c.names("east", "gateway")[0], c.names("west", "gateway")[0]
        old_url = c.node(west)["url"]
        c.save([checkin(i % 20, i) for i in range(100)], west)
        if not until(lambda: count(east, 7) == 100, 30):
            raise SetUp("the first events were not mirrored")
        old = [c.procs[n] for n in c.names("west")]
        for p in old:
            p.send_signal(signal.SIGSTOP)
        if control:
            time.sleep(20)
        else:
            for name in c.names("west"):
                c.replace(name, "--accept-loss")
            c.spread()
            for name in c.names("west"):
                c.start(name)
            until(lambda: all(c.monitor(n, "/healthz")[0] == 200 for n in c.names("west")), 90)
            c.must("refill", "--dc", "west", timeout=200)
            if not until(lambda: count(west, 7) == 100, 30):
                raise SetUp("the new west does not serve")
            say("the new west serves")
        for p in old:
            p.send_signal(signal.SIGCONT)
        time.sleep(25)  # time enough for the old machines to hear from the east
        ready = c.get(old_url, "/readyz")[0]
        answers = [c.call(old_url, "POST", "/v1/events", [checkin(i, 1000 + i, 8)])[0] for i in range(20)]
        saved = answers.count(200)
        until(lambda: (count(east, 8) or 0) >= saved, 25)
        shown = count(east, 8), count(west, 8)
        with open(os.path.join(c.top, "machines", west, "log")) as f:
            told = "another address" in f.read()
        return (
            (shown[0] or 0) >= saved,
            "the old west gateway's /readyz gave %d and it acknowledged %d of 20 writes; 25 s later the east counts %s of them and the "
            "serving west %s (its log says that it was replaced: %s)" % (ready, saved, *shown, told),
        )


main(body)
