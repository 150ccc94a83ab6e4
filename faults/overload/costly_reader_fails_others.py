"""Restaurant 7 has had many posts deleted, and restaurant 8 a few thousand. One client reads 7's feed on 40 connections.
Right: the heavy reader is slowed or refused, and "other users' calls still succeed". They share one queue of 16 long reads."""

import http.client
import threading
import time
import urllib.parse

from load_lib import T0, call, checkin, file, main, nodes, save, up


def test():
    up()
    for restaurant, posts, deleted in ((7, 300_000, 30_000), (8, 40_000, 2_500), (9, 100, 1)):
        base = restaurant * 10**6
        save("east", [checkin(1 + i % 1000, base + i, restaurant) for i in reversed(range(posts))], 5000)
        time.sleep(2)
        save(
            "east",
            [
                {"id": 2**40 + base + i, "actor": 1 + i % 1000, "time": T0, "type": "delete", "post": {"author": 1 + i % 1000, "id": base + i}}
                for i in range(posts - deleted, posts)
            ],
            5000,
        )
    time.sleep(8)
    port, token, stop, heavy = urllib.parse.urlparse(nodes("east", "gateway")[1]["url"]).port, file()["app_token"], threading.Event(), []

    def hog():
        c = http.client.HTTPConnection("127.0.0.1", port, timeout=15)
        while not stop.is_set():
            c.request("GET", "/v1/restaurants/7/feed?limit=1", headers={"Authorization": "Bearer " + token})
            r = c.getresponse()
            r.read()
            heavy.append(r.status)
            time.sleep(0.01)

    def others(name):
        seen = {8: [], 9: []}
        for _ in range(100):
            for r in seen:
                seen[r].append(call("east", "/v1/restaurants/%d/feed" % r)[:2])
            time.sleep(0.05)
        failed = {r: [b.get("detail") for s, b in got if s != 200] for r, got in seen.items()}
        print(
            "%s: of 100 pages each, restaurant 8 failed %d, restaurant 9 failed %d %s"
            % (name, len(failed[8]), len(failed[9]), set(failed[8] + failed[9]) or ""),
            flush=True,
        )
        return sum(map(len, failed.values()))

    others("alone")
    threads = [threading.Thread(target=hog) for _ in range(40)]
    [t.start() for t in threads]
    try:
        time.sleep(2)
        failed = others("beside the heavy reader")
    finally:
        stop.set()
        [t.join() for t in threads]
    print("the heavy reader: %d served, %d refused" % (heavy.count(200), heavy.count(503)))
    return bool(failed), "%d pages of other feeds, on another gateway, failed because of one heavy reader" % failed


main(test)
