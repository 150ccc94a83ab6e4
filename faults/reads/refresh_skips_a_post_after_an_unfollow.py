"""A chain of refreshes skips a post for good if its author is unfollowed between two pages, although the follow returns.

A refresh has two new posts and takes one a page. The reader unfollows the second post's author after page 1, reads on to the end, follows
again and refreshes. The post is in the feed, well within two minutes of its time, and no refresh ever shows it.
Five readers try it. Control: the unfollow and the follow both come between the two pages.
"""

import time
import urllib.parse

from fs import Cluster, until
from proof_lib import CONTROL, main, need, say


def body(bin):
    with Cluster(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        ids, skipped = iter(range(1, 10**6)), 0

        def send(actor, type, ago=0, **more):
            event = dict({"id": next(ids), "actor": actor, "time": int(time.time() * 1000) - ago, "type": type}, **more)
            c.save([event])
            return str(event["id"])

        def page(reader, **query):
            path = "/v1/users/%d/feed?%s" % (reader, urllib.parse.urlencode({k: v for k, v in query.items() if v}))
            status, answer, _ = until(lambda: (r := c.get(path))[0] != 503 and r, 10) or c.get(path)
            return answer if status == 200 else need(status in (409, 410), "%s gave %d" % (path, status)) and None

        def refresh(reader, top, between=lambda: None):
            """Gives the ids shown, and the top to keep. If told to reload, it shows the whole feed."""
            shown, cursor, kept = [], None, None
            while True:
                answer = page(reader, limit=1, newer_than=top, cursor=cursor)
                if answer is None:
                    answer = page(reader)
                    return [e["id"] for e in answer["entries"]], answer["top"]
                shown += [e["id"] for e in answer["entries"]]
                if not cursor:
                    kept = answer.get("top") or top
                    between()
                if not (cursor := answer["next"]):
                    return shown, kept

        for reader in range(100, 600, 100):
            one, other = reader + 1, reader + 2
            send(reader, "follow", user=one)
            send(reader, "follow", user=other)
            send(one, "checkin", ago=5000, restaurant=7)
            need(until(lambda: page(reader)["entries"], 10), "the feed is empty")
            top = page(reader)["top"]
            post = send(other, "checkin", ago=1000, restaurant=7)
            send(one, "checkin", restaurant=7)
            need(until(lambda: len(page(reader)["entries"]) == 3, 10), "the posts did not come")

            def between():
                send(reader, "unfollow", user=other)
                if CONTROL:
                    send(reader, "follow", user=other)

            shown, top = refresh(reader, top, between)
            if not CONTROL:
                send(reader, "follow", user=other)
            need(post in [e["id"] for e in page(reader)["entries"]], "the post is not back in the feed")
            for _ in range(3):
                more, top = refresh(reader, top)
                shown += more
                time.sleep(0.3)
            say("reader %d: post %s, the chain showed %s" % (reader, post, shown))
            skipped += post not in shown
        return not skipped, "%d of 5 chains never showed a post that is in the feed" % skipped


main(body)
