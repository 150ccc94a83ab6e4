"""runbook.md: "While the data centers are parted, each takes only half of the room that was left". Control's leader keeps that
mark in memory, so each new leader gives out half of the rest again. After the heal the list stores overflow, and reads fail."""

import collections
import sys
import threading
import time

from load_lib import D, call, checkin, fullness, kill, main, metric, must, nodes, ours, save, up


def test():
    up(list_heap_mb=int(sys.argv[3]) if len(sys.argv) > 3 else None)  # by default it writes about 2 GB
    restarts = int(sys.argv[2]) if len(sys.argv) > 2 else 1  # with 0, it is the control
    save("east", [checkin(1, 1)])
    time.sleep(4)
    must("local", "partition")
    time.sleep(3)

    def fill(dc, base):
        n = 0
        for turn in range(restarts + 1):
            if turn:
                leader = [c for c in nodes(dc, "control") if metric(dc, c["name"], "feedshift_control_leading")]
                kill(leader)
                must("local", "start", leader[0]["name"])
                time.sleep(3)
            while "list store is full" not in (
                call(dc, "/v1/events", [checkin(base + i % 500, i, i % 100, text="x" * 20_000) for i in range(n, n + 20)])[1].get("detail", "")
            ):
                n += 20
                time.sleep(0.06)
            time.sleep(2)
            print("%s refuses writes at %.2f, after %d restarts of control's leader" % (dc, fullness(dc), turn), flush=True)

    threads = [threading.Thread(target=fill, args=a) for a in (("east", 1000), ("west", 2000))]
    [t.start() for t in threads]
    [t.join() for t in threads]
    must("local", "heal")
    began = time.time()
    lost = collections.Counter()
    while time.time() - began < 40:
        end = time.time() + 10
        while time.time() < end:
            for dc in ("east", "west"):
                status, answer = call(dc, "/v1/restaurants/7/feed?limit=5")[:2]
                lost.update([] if status == 200 else [answer.get("detail")])
            time.sleep(0.05)
        failed = {dc: sum(call(dc, "/v1/restaurants/%d/feed?limit=5" % r)[0] != 200 for r in range(10)) for dc in ("east", "west")}
        details = {s["detail"] for dc in failed for s in call(dc, "/v1/admin/migration")[1].get("shards", []) if s.get("detail")}
        print(
            "%2.0f s after the heal: fullness %.2f and %.2f, failed pages of 10: %s %s"
            % (time.time() - began, fullness("east"), fullness("west"), failed, sorted(details)[:1]),
            flush=True,
        )
    dead = [n["name"] for dc in failed for n in nodes(dc, "list") if not ours(n)]
    for name in dead:
        print(name, "ended:", open(D + "/logs/" + name + ".log").read().strip().splitlines()[-1])
    return any(failed.values()) or bool(lost), "%.0f s after the heal, %d of 20 pages fail; reads that failed before: %s; %d list nodes have ended" % (
        time.time() - began,
        sum(failed.values()),
        dict(lost),
        len(dead),
    )


main(test)
