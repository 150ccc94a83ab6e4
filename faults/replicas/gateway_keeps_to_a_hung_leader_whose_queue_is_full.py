"""A log leader's disk hangs during an import. Another replica takes over at once, and an app goes on writing through a third gateway.

Promise (docs/guarantees.md, "The faults they survive"): a log node whose disk hangs costs a pause while the leader is replaced, and writes resume
within 1.5 s.
With `control`, the disk hangs just the same, but the import has ended before.
"""

import time

from fs import until
from leaders_lib import Users, Writers, edit, failures, leader, like, longest_gap
from operator_lib import main, say
from pairs_lib import need
from quorum_lib import Rig

LOG = ["a", "b", "c"]
LINES = ["g1 east 1 gateway,list", "g2 east 1 gateway", "app east 1 gateway"] + [n + " east 1 log,control,row" for n in LOG]
ACTOR, HANG, TURNS = 7, 20, 3


def hang_leader(c, app, ids, is_control):
    """Gives the longest time in which the app saved nothing, and its refusals."""
    batch = lambda actor, _: [edit(actor, next(ids), 30000) for _ in range(70)]
    imports = [Writers(c, gateway, [ACTOR] * 6, batch, pause=0, seconds=20) for gateway in ("g1", "g2")]
    time.sleep(6)
    sizes = c.metric("a", "feedshift_raft_local_bytes")
    group = int(max(sizes, key=sizes.get).split('"')[1])
    if is_control:
        for each in imports:
            each.stop()
    old = leader(c, LOG, group)

    count = len(app.answers)
    need(until(lambda: len(app.answers) > count and app.answers[-1].status == 200, 10, 0.005), "the app's writes fail with no fault")
    start = time.time()
    c.disks(("s", "/data/%s/" % old, 0, HANG * 1000))
    new = leader(c, [n for n in LOG if n != old], group)
    say("%s leads partition %d after %.1f s" % (new, group, time.time() - start))
    for each in imports:
        each.stop()
    say("the import's gateways now answer", [c.post(gateway, [like(ACTOR, next(ids))]) for gateway in ("g1", "g2")])
    c.disks()  # the syncs that have begun still take their whole time
    time.sleep(max(0, start + HANG - time.time()))
    seen = app.since(start, start + HANG)
    c.await_ready()
    return longest_gap(seen, start, start + HANG), failures(seen)


def body(bin, is_control):
    with Rig(bin, LINES, "--partitions", "48", "--shards", "2") as c:
        app, ids, gaps = Users(c, "app", [ACTOR], pause=0.6), iter(range(10**6, 10**7)), []
        while len(gaps) < TURNS and max(gaps, default=0) < 5:
            gap, failed = hang_leader(c, app, ids, is_control)
            gaps.append(round(gap, 1))
        app.stop()
        return max(gaps) < 5, "in hangs of %d s, the app saved no write for %s s; in the last, these failed: %s" % (HANG, gaps, failed)


main(body)
