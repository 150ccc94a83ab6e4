"""An edit arrives before its post, and is archived. The disks are copied. Then the post arrives, is deleted and is purged.
The copy is put back, an export is taken, and the app sends the lost post and its delete again, as the runbook says.
The log has saved an implied delete under the post's identity, so the post gets 409 for ever and is never counted.

Right: both events get 200, and the restaurant has one check-in, as before the restore. Control: no purge after the delete.
"""

import glob
import os
import signal

from erasure_lib import SECRET, Archived, claim, data, deletes
from fs import T0, checkin, until
from operator_lib import main
from pairs_lib import EAST, ONE, brief, need, put_back, snapshot, start_all
from restore_lib import fill_log


def body(bin, control):
    with Archived(bin, EAST, *ONE) as c:

        def restart(change):
            c.stop(*c.names(), how=signal.SIGTERM)
            change(c, c.names(), "old")
            start_all(c, c.names())
            c.await_ready()

        def checkins():
            return c.get("e1", "/v1/restaurants/9/counters")[1].get("checkins")

        post = checkin(100, 1, restaurant=9, text=SECRET)
        c.save([dict(id=2, actor=100, time=T0 + 2, type="edit", post={"author": 100, "id": 1}, text=SECRET)], "e1")
        fill_log(c, 46, rounds=0)
        need(until(lambda: not glob.glob(data(c) + "/*/log-0/raft/*00001.log"), 90), "the first segments were not archived")
        restart(snapshot)
        claim(c, "east")
        c.save([post] + deletes([post]), "e1")
        need(until(lambda: checkins() == 1, 10), "the post does not count")
        if not control:
            c.must("purge", "--wait")
        restart(put_back)
        c.must("export", "--output", os.path.join(c.top, "full.ndjson"))
        answer = c.call("e1", "POST", "/v1/events", [post] + deletes([post]))
        need(answer[0] in (200, 409), brief(answer))
        counts = until(lambda: checkins() == 1, 5)
        return answer[0] == 200 and counts, "the resend gets %s; the restaurant has %s check-ins" % (brief(answer), checkins())


main(body)
