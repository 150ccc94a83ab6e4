"""internals/verification.md: "Each copy digests everything that it holds". guarantees.md, "right entries": blocks hold.

During a hold, a faulty link changes one bit of a block's mark on its way to one row node, as in faults/verification. That copy passes the
verification, the cutover and a further `verify`. It then shows the blocked user's posts to the blocker.
Right: after the cutover no page of the blocker has the blocked user's post. With `control` the link changes nothing.
"""

import collections
import struct
import time

from fs import T0, checkin, until
from proof_lib import CONTROL, Deployed, Link, command, main, need, reach, say, shards, summary

BLOCKER, BLOCKED, WRONG_ROW = 42, 43, "east-row-1"


def mix(value):
    value = (value + 0x9E3779B97F4A7C15) % 2**64
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


MARK = mix(mix(BLOCKER) + 28) >> 36


class Marks(Link):
    met = 0

    def carry(self, source, sink, is_answer):
        link = self

        class Sink:
            shutdown = sink.shutdown

            def sendall(self, data):
                if link.garbles and is_answer:
                    link.met += data.count(struct.pack("<i", MARK))
                    data = data if CONTROL else data.replace(struct.pack("<i", MARK), struct.pack("<i", MARK ^ 1))
                sink.sendall(data)

        super().carry(source, Sink(), is_answer)


def pages(c, times=10):
    seen = collections.Counter()
    for restaurant in list(range(16)) * times:
        status, page, headers = c.get("/v1/restaurants/%d/feed?viewer=%d" % (restaurant, BLOCKER))
        seen[status if status != 200 else "%s from %s" % ("WRONG" if page["entries"] else "right", headers["Feedshift-Store"])] += 1
    return dict(seen)


def body(bin):
    with Deployed(bin, ["gateway", "list"] + ["log,control"] * 3 + ["row"] * 3, "--shards", "2", "--content-shards", "0", "--partitions", "1") as c:
        link = Marks()
        c.behind(link, WRONG_ROW)
        c.await_nodes()
        c.save([checkin(BLOCKED, restaurant + 1, restaurant) for restaurant in range(16)])
        command(c, "start", cutover=False)
        reach(c, "ready")
        link.garbles = True
        c.save([{"id": 1, "actor": BLOCKER, "time": T0, "type": "block", "user": BLOCKED}])
        time.sleep(4)
        link.garbles = False
        need(link.met, "the mark did not cross the link")
        say("before the cutover:", pages(c, 2))
        command(c, "cutover")
        until(lambda: all(s["state"] in ("moved", "failed") for s in shards(c)), 60)
        say("after it:", summary(c))
        verified = c.run("migrate", "verify", "--dc", "east", "--wait")
        say("verify exits with", verified.returncode, (verified.stdout + verified.stderr).strip()[-200:])
        seen = pages(c)
        return not any("WRONG" in str(key) for key in seen), "%s; the blocker's pages: %s" % (summary(c), seen)


main(body)
