"""The west of a 0.9.3 cluster dies and is abandoned. The east is upgraded, records the new version, and takes posts with 63-bit ids and a short text.
The west returns, still on 0.9.3, so the east shuts it out.

Right: the west still hears that it is abandoned, and stops. Neither release's `refill` touches it. Once it is upgraded, a refill works, and a repeat is a duplicate.
Control: the west is upgraded before it returns.
"""

import glob

from fs import T0, checkin, until
from operator_lib import main, say
from pairs_lib import EAST, ONE, WEST, Sides, brief, need, said, start_all, write
from release_lib import LAST_RELEASE, built

LONG = 1_800_000_000_000_000_000


def body(bin, control):
    with built(LAST_RELEASE) as old, Sides(old, EAST + WEST, *ONE) as c:
        west = c.names("west")
        write(c, "e1", [checkin(5, 1)])
        c.stop(*west)
        need(until(lambda: c.run("abandon", "--dc", "west").returncode == 0, 40, 1), "the west cannot be abandoned")
        c.bin = bin
        c.must("nodes", "restart", "--dc", "east", "--with-list")
        if not until(lambda: c.get("e1", "/v1/admin/migration")[1]["cluster_version"]["recorded"] != "0.9.3", 20):
            return False, "the east waits for the abandoned side"
        posts = [{"id": LONG + n, "actor": LONG, "time": T0, "type": "review", "rating": 5, "restaurant": LONG, "text": "Great!"} for n in range(3)]
        write(c, "e1", posts)

        c.bins.update(dict.fromkeys(west, bin if control else old))
        start_all(c, west)
        if not until(lambda: "abandoned" in brief(c.call("w1", "POST", "/v1/events", [checkin(5, 2)])), 40):
            return False, "the abandoned west answers %s" % brief(c.call("w1", "POST", "/v1/events", [checkin(5, 2)]))
        if not control:
            refills = [c.run("refill", "--dc", "west", bin=launcher, timeout=90) for launcher in (old, bin)]
            say(*map(said, refills))
            set_aside = [folder for name in west for folder in glob.glob(c.node(name)["data_dir"] + "/before-refill*")]
            if set_aside or not all(refill.returncode for refill in refills):
                return False, "a refill began on the old release: %s" % set_aside
            c.bins.clear()
            c.stop(*west)
            start_all(c, west)

        need(until(lambda: all(c.monitor(name, "/healthz")[0] == 200 for name in west), 60), "the west does not start")
        c.must("refill", "--dc", "west")
        c.await_ready()
        answers = [c.call(gateway, "POST", "/v1/events", posts) for gateway in ("e1", "w1")]
        is_right = all(answer[0] == 200 and answer[1]["duplicates"] == 3 for answer in answers)
        return is_right, "after the refill, an exact repeat gets %s in the east and %s in the west" % tuple(map(brief, answers))


main(body)
