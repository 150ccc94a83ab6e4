"""On 0.9.0 with the view `graph`, one user checks in at a restaurant id that gives the post's two facts one key, so one total is wrong.
The moved cluster is stopped and upgraded. Later its list node restarts, and so builds a right copy.

Right: every read has both totals, with no `verify`, and no mismatch is reported. The control has another restaurant.
"""

import signal

from fs import checkin, until
from guards_lib import unmix
from operator_lib import Deployed, main, say
from optional_lib import MAX, mix
from release_lib import built, upgrade_stopped

HOSTS = ["e%d east 1 log,control,row,gateway" % i for i in (1, 2, 3)] + ["l1 east 1 list"]
FLAGS = "--views", "likes,graph", "--no-tls", "--partitions", "1", "--shards", "1", "--content-shards", "0", "--cut-ms", "100"


def body(bin, control):
    with built("18468e4a") as old, Deployed(old, HOSTS, *FLAGS) as c:
        author = next(user for user in range(1, 99) if unmix(mix(user) - 1) < MAX)
        restaurant = unmix(mix(author) - 1) + control
        c.save([checkin(author, 1, restaurant)], "e1")
        c.must("migrate", "start", "--wait")
        upgrade_stopped(c, bin)
        seen, mismatches = [], set()

        def is_mended():
            status, totals = c.get("e1", "/v1/totals?users=%d&restaurants=%d" % (author, restaurant))[:2]
            seen.append(str(totals).count("'checkins': 1") if status == 200 else -1)
            shard = c.shards("east")[0]
            mismatches.update(text for text in (shard["detail"], shard.get("mismatch") or "") if "differs" in text)
            return seen[-50:] == [2] * 50 and len(shard["live"]) == 4

        is_mended()
        say("right totals after the upgrade:", seen[0])
        c.stop("l1", how=signal.SIGTERM)
        c.start("l1")
        right = until(is_mended, 90) and set(seen) == {2} and not mismatches
        return right, "%d of %d reads failed, the first had %d right totals and the last %d; mismatches: %s" % (
            seen.count(-1),
            len(seen),
            seen[0],
            seen[-1],
            mismatches,
        )


main(body)
