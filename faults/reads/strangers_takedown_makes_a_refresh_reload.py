"""A refresh's later page gets 410 if one of its posts is deleted while any post in the cluster is taken down.

Promise (docs/guarantees.md): it gets 410 only if an unfollow, mute, block or takedown between two of its pages "hides a post that it had yet to
show". A delete is no such event.
Trigger: between two pages, an author deletes a post of the refresh, and a stranger's post about another restaurant is taken down.
Control: the same delete, and no takedown.
"""

import json
import shutil
import tempfile
import time

from fs import checkin, launcher, until
from loss_lib import CONTROL, need, run
from shapes_lib import ROWS, Cluster, isolate

FEED = "/v1/restaurants/7/feed?limit=1"


def main():
    top = tempfile.mkdtemp(prefix="fsbug-")
    c, now = Cluster(launcher(), top + "/c", (ROWS, ROWS, "--shards 5 --partitions 3 --store row")), lambda: int(time.time() * 1000)
    try:
        c.up()
        gateway = c.names("east", "gateway")[0]

        def save(*events):
            need(until(lambda: c.call(gateway, "POST", "/v1/events", events)[0] == 200, 20), "a write failed")
            time.sleep(3.2)

        def page(query=""):
            answer = need(until(lambda: (a := c.call(gateway, "GET", FEED + query))[0] in (200, 410) and a, 20), "a read failed")
            return answer[0], json.loads(answer[1])

        save(checkin(1, 1, time=now()), checkin(9, 1, 8, time=now()))
        refresh = "&newer_than=" + page()[1]["top"]
        save(*(checkin(1, id, time=now() + id) for id in (2, 3, 4)))
        first = page(refresh)[1]
        need([x["id"] for x in first["entries"]] == ["4"] and first["next"], "the refresh's first page is %s" % first)
        save(
            dict(id=5, actor=1, time=now(), type="delete", post=dict(author=1, id=3)),
            *[dict(id=2, actor=9, time=now(), type="hide", post=dict(author=9, id=1))] * (not CONTROL),
        )
        status, second = page(refresh + "&cursor=" + first["next"])
        shown = [x["id"] for x in second.get("entries", ())]
        return (status, shown) == (200, ["2"]), "the second page got %d %s" % (status, second.get("detail", shown))
    finally:
        c.down()
        shutil.rmtree(top, ignore_errors=True)


isolate()
run(main)
