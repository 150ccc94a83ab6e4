"""After `pause` and `resume` in a shard's backfill, no verification compares its totals, so wrong row copies cut over and serve.

The mismatch is made as in copy_goes_wrong_before_its_cutover: a faulty link changes one rating on its way to the row nodes' `graph`.
Right: the shard is `failed`, and stays on the list store (P67, P309). Control: the backfill is not paused.
With `dead`, a row node dies before the cutover, so the copies are never renewed and the wrong total stays.
"""

import collections
import sys
import time

from fs import until
from proof_lib import CONTROL, RESTAURANT, ROWS, Linked, Stars, command, main, need, reach, review, say, shards


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4", "--views", "graph", has_hot_sets=True) as c:
        link = Stars()
        c.behind(link, *ROWS)
        c.await_nodes()
        c.save([dict(review(100 + i, text="Good soup here"), restaurant=i) for i in range(200)])
        shard = int(need(until(lambda: c.get("/v1/restaurants/%d/feed" % RESTAURANT)[2].get("Feedshift-Shard"), 10), "no page"))
        time.sleep(1)
        # This only makes the backfill last long enough for a pause.
        link.is_cut = True
        command(c, "start", cutover=False)
        reach(c, "backfilling", seconds=20)
        if not CONTROL:
            command(c, "pause", shards=[shard])
        time.sleep(1)
        link.is_cut = False
        reach(c, "ready", [s for s in range(4) if s != shard], seconds=40)
        command(c, "resume")
        reach(c, "ready", seconds=40)
        say("resumed fetches:", [c.log(n).count("which it had saved") for n in ROWS])
        time.sleep(1)
        link.garbles = True
        c.save([dict(review(42, text="Five stars from me"), restaurant=RESTAURANT)])
        time.sleep(3)
        link.garbles = False
        command(c, "verify")
        time.sleep(3)
        verified = shards(c)[shard]
        if "dead" in sys.argv[2:]:
            c.stop(ROWS[2])
        command(c, "cutover")
        seen, wrong_at, mismatches, began = collections.Counter(), [], set(), time.time()
        while time.time() < began + (30 if "dead" in sys.argv[2:] else 12):
            status, totals, _ = c.get("/v1/totals?restaurants=%d" % RESTAURANT)
            stars = totals["restaurants"][str(RESTAURANT)]["stars"] if status == 200 else None
            seen["%s stars" % stars if status == 200 else status] += 1
            wrong_at += [time.time()] * (stars not in (5, None))
            mismatches.add(str(shards(c)[shard].get("mismatch") or "")[:120])
            time.sleep(0.02)
        state = shards(c)[shard]["state"]
        return not wrong_at and state == "failed", "after verify %s, after cutover %s; totals of a five-star review: %s, wrong for %.1f s; mismatches: %s" % (
            verified["state"],
            state,
            dict(seen),
            wrong_at[-1] - wrong_at[0] if wrong_at else 0,
            sorted(mismatches - {""}),
        )


main(body)
