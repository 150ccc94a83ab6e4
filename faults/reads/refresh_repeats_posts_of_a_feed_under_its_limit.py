"""A refresh repeats posts although its feed never held over 700.

Promise: a refresh repeats entries only in a feed with over 1,000 posts dated ahead or in the last 150 s.
Trigger: the reader follows A (100 recent posts) and B (600), refreshes, mutes A; B deletes the 600 and posts 500 others; refresh; unmutes A; refresh.
Control: B posts 200 others.
"""

import time
import urllib.parse

from fs import launcher
from loss_lib import CONTROL, need, run, say
from sickness_lib import SmallRig

LINES = ["e%d east 1 log,control,row" % i for i in (1, 2, 3)] + ["g1 east 1 gateway"]
READER, A, B = 1, 2, 3


def main():
    with SmallRig(launcher(), LINES, "--shards", "2", "--partitions", "1", "--store", "row") as c:
        ids, now, shown = iter(range(1, 10**6)), lambda: int(time.time() * 1000), []
        event = lambda actor, type, ago=0, **more: dict(id=next(ids), actor=actor, time=now() - ago, type=type, **more)

        def save(events):
            c.save(events, "g1")
            time.sleep(3.2)
            return events

        def refresh(top):
            new_top, cursor = None, None
            while True:
                query = {k: v for k, v in dict(limit=200, newer_than=top, cursor=cursor).items() if v}
                status, page, _ = c.get("g1", "/v1/users/%d/feed?%s" % (READER, urllib.parse.urlencode(query)))
                need(status == 200, "the page got %s %s" % (status, page))
                shown.extend((e["author"], e["id"]) for e in page["entries"])
                new_top, cursor = new_top or page.get("top"), page["next"]
                if not cursor:
                    say("shown so far: %d, of which %d differ" % (len(shown), len(set(shown))))
                    return new_top or top

        save([event(READER, "follow", user=A), event(READER, "follow", user=B)])
        top = refresh(None)
        old = save([event(B, "checkin", 30000, restaurant=7) for _ in range(600)] + [event(A, "checkin", restaurant=7) for _ in range(100)])[:600]
        top = refresh(top)
        save([event(READER, "mute", user=A)] + [event(B, "delete", post={"author": B, "id": p["id"]}) for p in old])
        save([event(B, "checkin", restaurant=7) for _ in range(200 if CONTROL else 500)])
        top = refresh(top)
        save([event(READER, "unmute", user=A)])
        refresh(top)
        return len(shown) == len(set(shown)), "%d entries were shown twice; the feed never held over 700" % (len(shown) - len(set(shown)))


run(main)
