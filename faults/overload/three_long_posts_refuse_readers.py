"""Three reviews of 32,000 bytes at the top of a feed make an idle gateway answer 503 to most of 40 readers of its first page.
The page has 110 KB, but the gateway guesses that all 50 posts are as long as the first ones, and reserves 1.3 MB for each reader.
control: the same page, with the three long reviews at its bottom."""

import collections
import http.client
import json
import threading
import time

from clients_lib import CONTROL, main, warm
from fs import checkin, until


def body(c):
    warm(c)
    long = range(3) if CONTROL else range(47, 50)
    c.save([dict(checkin(71, i, 9), type="review", rating=5, text="x" * (32000 if i in long else 50)) for i in range(50)])
    until(lambda: len(c.get("/v1/restaurants/9/feed")[1].get("entries", [])) == 50, 10)
    for _ in range(100):
        c.get("/v1/restaurants/9/feed")
    seen, together = collections.Counter(), threading.Barrier(40)
    auth, address = {"Authorization": "Bearer " + c.file["app_token"]}, c.address()

    def read():
        conn = http.client.HTTPConnection(*address, timeout=15)
        conn.connect()
        for _ in range(5):
            time.sleep(1.5)
            together.wait()
            conn.request("GET", "/v1/restaurants/9/feed", headers=auth)
            answer = conn.getresponse()
            page = answer.read()
            seen["200" if answer.status == 200 else "%d %s" % (answer.status, json.loads(page)["detail"])] += 1

    readers = [threading.Thread(target=read) for _ in range(40)]
    for t in readers:
        t.start()
    for t in readers:
        t.join()
    return seen["200"] == 200, "five rounds of 40 readers got %s" % dict(seen)


main(body)
