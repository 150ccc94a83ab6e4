"""The west of a 0.9.0 cluster dies and is abandoned. The east is upgraded, and takes posts with 63-bit ids and a short text, which its log now pads.
The west returns, still on 0.9.0. It is refilled with its own release's command, as the runbook says. It has hashed the padding, so it answers exact repeats with 409.

Right: `refill` refuses the old release, or a repeat is a duplicate. Control: the west is upgraded before the refill.
"""

import signal
import time

from fs import T0, checkin, until
from operator_lib import main, say
from pairs_lib import EAST, ONE, WEST, Sides, brief, need, said, start_all, write
from release_lib import built

LONG = 1_800_000_000_000_000_000


def body(bin, control):
    with built("18468e4a") as old, Sides(old, EAST + WEST, *ONE) as c:

        def upgrade(names):
            for name in names:
                c.stop(name, how=signal.SIGTERM)
                c.bins[name] = bin
                c.start(name)
                c.await_ready(names)

        west = c.names("west")
        write(c, "e1", [checkin(5, 1)])
        c.stop(*west)
        need(until(lambda: c.run("abandon", "--dc", "west").returncode == 0, 40, 1), "the west cannot be abandoned")
        upgrade(c.names("east"))
        time.sleep(3)
        posts = [{"id": LONG + n, "actor": LONG, "time": T0, "type": "review", "rating": 5, "restaurant": LONG, "text": "Great!"} for n in range(3)]
        write(c, "e1", posts)
        if control:
            c.bins.update(dict.fromkeys(west, bin))
        start_all(c, west)
        refill = c.run("refill", "--dc", "west", bin=bin if control else old, timeout=60)
        say("refill:", said(refill))
        if refill.returncode:
            return not control and "0.9.1" in said(refill), "refill: " + said(refill)
        c.await_ready()
        answers = [c.call(gateway, "POST", "/v1/events", posts) for gateway in ("e1", "w1")]
        write(c, "e1", [{"id": 9, "actor": LONG, "time": T0, "type": "edit", "post": {"author": LONG, "id": LONG}, "text": "Good"}])
        time.sleep(4)
        say("after an edit, the west shows", brief(c.get("w1", "/v1/users/%d/posts/%d" % (LONG, LONG))), "exits:", dict(c.exits))
        return all(answer[0] == 200 for answer in answers), "after the refill, an exact repeat gets %s in the east and %s in the west" % tuple(
            map(brief, answers)
        )


main(body)
