"""In a second move, `migrate verify` must find a live copy of the serving source that is wrong (P6, P68, P176, P230).

The link of r3 changes one text in a way that checksums pass, as in proof_lib.py, which stands for bad memory.
It also takes 0.1 s longer than the others, so r3 is live but reports its digests last.
The control has the same wrong copy and the same delay, and no second move.
"""

import collections
import signal
import time

from fs import until
from moves_lib import TARGET, Link, Linked
from operator_lib import SetUp, main, say
from proof_lib import RIGHT, review


def texts(c):
    """Gateways prefer quick copies, so the other two stand still for a moment."""
    seen = collections.Counter()
    for name in "r1", "r2":
        c.procs[name].send_signal(signal.SIGSTOP)
    for _ in range(3):
        status, page, _ = c.get("g1", "/v1/users/5/posts")
        seen[status if status != 200 else "right" if [e["text"] for e in page["entries"]] == [RIGHT] else "WRONG"] += 1
    for name in "r1", "r2":
        c.procs[name].send_signal(signal.SIGCONT)
    time.sleep(2)
    return dict(seen)


def body(bin, control):
    with Linked(bin, ["r3"]) as c:
        c.save([review(actor, text="fine") for actor in range(10, 110)], "g1")
        if not control:
            c.reshard(TARGET, 3)
            c.await_opening()
            c.command("start", cutover=False)
            c.must_reach("ready")
        if not until(lambda: all(len(s["live"]) == 3 for s in c.source_shards()), 20):
            raise SetUp("not all copies are live")
        Link.garbles = True
        c.save([review(5)], "g1")
        time.sleep(3.5)
        Link.garbles = False
        if "WRONG" not in (seen := texts(c)):
            raise SetUp("the link changed nothing: %s %r" % (seen, c.log("r3")[-500:]))
        Link.delay = 0.1
        codes = []
        while len(codes) < 3 and not any(codes):
            verify = c.run("migrate", "verify", "--wait")
            codes.append(verify.returncode)
            say("verify gave", verify.returncode, repr(verify.stderr[-200:]), c.summary())
        Link.delay = 0
        time.sleep(8)
        seen = texts(c)
        return "WRONG" not in seen, "verify --wait gave %s, and 8 s later the pages are %s: %s" % (codes, seen, c.summary())


main(body)
