"""Two row copies of the view `graph` go wrong, and tie with the third and the list copy. The shard's pages then fail too.

A faulty link changes one rating on its way to their `graph`. The list node is then stopped, so that the tie lasts.
Right: no page fails and `likes` is read, while `/v1/totals` gets 503 until the log has decided. Control: the link changes nothing.
"""

import collections
import time

from fs import until
from proof_lib import CONTROL, RESTAURANT, Linked, Stars, command, main, must, need, reach, review, say, shards, summary


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "1", "--views", "likes,graph") as c:
        link = Stars()
        c.behind(link, "east-row-1", "east-row-3")
        c.await_nodes()
        command(c, "start")
        reach(c, "moved")
        need(until(lambda: len(shards(c)[0]["live"]) == 4, 30), "not all copies are live")
        link.garbles = not CONTROL
        c.save([dict(review(42, text="Five stars from me"), restaurant=RESTAURANT)])
        time.sleep(2)
        link.garbles = False

        def stars():
            status, totals, _ = c.get("/v1/totals?restaurants=%d" % RESTAURANT)
            return "%d stars" % totals["restaurants"][str(RESTAURANT)]["stars"] if status == 200 else status

        if CONTROL:
            must(c, "migrate", "verify", "--dc", "east", "--wait")
            return stars() == "5 stars", summary(c)
        c.stop("east-list-1")
        command(c, "verify")
        need(until(lambda: shards(c)[0]["mismatch"], 30), "no mismatch was found")
        say(summary(c))
        pages, totals = collections.Counter(), collections.Counter()
        for _ in range(3):
            pages.update(c.get("/v1/users/42/posts" + query)[0] for query in ["", "?include=likes"] * 5)
            totals[stars()] += 1
            pages[c.get("/readyz")[0]] += 1
        saw = "in the tie, pages and /readyz got %s, and totals %s" % (dict(pages), dict(totals))
        if list(pages) != [200] or list(totals) != [503]:
            return False, saw
        c.start("east-list-1")
        need(until(lambda: not shards(c)[0]["mismatch"], 90), lambda: "the tie was not settled: " + summary(c))
        later = {stars() for _ in range(20)}
        return later == {"5 stars"}, "%s; afterwards %s" % (saw, later)


main(body)
