"""The shards are held at `ready`, and `graph` is enabled. The list copy of the view goes wrong, and the view's verification finds that: the
shard is `failed`, and the view waits. The operator gives `start`, as docs/migrating.md says for this mismatch. That frees the three right row
copies and forgets the mismatch, so the view begins to serve from the list copy that has just been outvoted.

A faulty link changes one rating on its way to the list node's `graph`, as in resumed_backfill_cuts_over_with_wrong_totals. A row node is down
meanwhile, only to keep the view from its verification until then.
Right: `/v1/totals` gets 501 or 503, or has five stars (P227). Control: no `start` is given.
"""

import collections
import time

from fs import until
from proof_lib import CONTROL, RESTAURANT, ROWS, Linked, Stars, command, main, need, reach, review, say, shards, summary


def view(c):
    return next(v for v in c.get("/v1/admin/views")[1]["views"] if v["name"] == "graph")


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "2", has_hot_sets=True) as c:
        link = Stars()
        c.behind(link, "east-list-1")
        c.await_nodes()
        c.save([dict(review(100 + i, text="Good soup here"), restaurant=i) for i in range(200)])
        command(c, "start", cutover=False)
        reach(c, "ready", seconds=60)
        c.stop(ROWS[2])
        need(until(lambda: c.call("POST", "/v1/admin/views/graph/enable", {})[0] in (200, 202), 30), "the view was not enabled")
        time.sleep(5)
        link.garbles = True
        c.save([dict(review(42, text="Five stars from me"), restaurant=RESTAURANT)])
        time.sleep(2)
        link.garbles = False
        need(c.start(ROWS[2]).returncode == 0, "the row node did not start")
        need(until(lambda: any(s["state"] == "failed" for s in shards(c)), 60), lambda: "no mismatch: %s; %s" % (summary(c), view(c)))
        time.sleep(3)
        say(summary(c))
        say(view(c))
        need(view(c)["state"] == "verifying", "the view did not wait")
        if not CONTROL:
            command(c, "start", cutover=False)
        seen, wrong_at, end = collections.Counter(), [], time.time() + 15
        while time.time() < end:
            status, totals, _ = c.get("/v1/totals?restaurants=%d" % RESTAURANT)
            stars = totals["restaurants"][str(RESTAURANT)]["stars"] if status == 200 else None
            seen["%s stars" % stars if status == 200 else status] += 1
            wrong_at += [time.time()] * (stars not in (5, None))
            time.sleep(0.02)
        return not wrong_at, "totals of a five-star review: %s, wrong for %.1f s; the view is %s; %s" % (
            dict(seen),
            wrong_at[-1] - wrong_at[0] if wrong_at else 0,
            view(c)["state"],
            summary(c),
        )


main(body)
