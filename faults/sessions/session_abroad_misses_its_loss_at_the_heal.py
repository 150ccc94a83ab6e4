"""A session's post is saved in the west during a partition, and is lost when the west's disks are put back. Nobody vouches.
Its user has gone over to the east, and reads there again and again (503) while the link returns and the west takes other users' writes.
Right: 409 once. Wrong: 404 for the user's own acknowledged post, with a session that is never told afterwards.
control: the user first reads 5 s after the heal."""

import collections
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clients_lib import CONTROL, main, warm
from fs import checkin, until

H = "Feedshift-Session"


def one_round(c, n):
    west = c.names("west")
    c.run("local", "partition")
    time.sleep(3)
    pids = [c.node(w)["pid"] for w in west]
    for p in pids:
        os.kill(p, signal.SIGSTOP)
    time.sleep(0.2)
    for w in west:
        shutil.copytree(c.node(w)["data_dir"], os.path.join(c.top, "copy-" + w))
    for p in pids:
        os.kill(p, signal.SIGCONT)
    time.sleep(3)
    sessions = {}
    for user in range(1000 * n, 1000 * n + 8):
        answer = until(lambda: (a := c.post([checkin(user, 1)], "west-gateway-1"))[0] == 200 and a, 30)
        sessions[user] = answer[2][H]
    c.kill(*west)
    for w in west:
        shutil.rmtree(c.node(w)["data_dir"])
        os.rename(os.path.join(c.top, "copy-" + w), c.node(w)["data_dir"])
    over, got = threading.Event(), {}

    def write(k):
        i = 0
        while not over.is_set():
            i += 1
            if c.post([checkin(500000 + 100 * k + u, 100000 * n + i, 8) for u in range(16)], "west-gateway-%d" % (1 + k % 2))[0] != 200:
                time.sleep(0.02)

    def read(user):
        if CONTROL:
            over.wait()
        end = time.time() + 120
        while time.time() < end:
            status, _, headers = c.get("/v1/users/%d/posts/1" % user, "east-gateway-%d" % (1 + user % 2), headers={H: sessions[user]})
            if status not in (0, 503):
                got[user] = status, headers[H]
                return

    with ThreadPoolExecutor(40) as pool:
        starts = [pool.submit(c.start, w) for w in west]
        until(lambda: all(c.get("/healthz", g)[0] == 200 for g in c.names("west", "gateway")), 60)
        time.sleep(8)
        print(time.strftime("%T"), "west:", str(c.get("/readyz", "west-gateway-1")[1])[-200:], flush=True)
        tasks = [pool.submit(write, k) for k in range(4)] + [pool.submit(read, u) for u in sessions]
        time.sleep(3)
        c.run("local", "heal")
        until(lambda: c.post([checkin(2, n)], "west-gateway-1")[0] == 200, 60)
        time.sleep(5)
        over.set()
        print(time.strftime("%T"), "the west takes writes", flush=True)
        for t in starts + tasks:
            t.result()
    later = {
        u: [c.get("/v1/users/%d/posts/1" % u, g, headers={H: s})[0] for g in ("east-gateway-1", "west-gateway-1")] for u, (st, s) in got.items() if st != 409
    }
    seen = collections.Counter(st for st, _ in got.values())
    print(time.strftime("%T"), "round %d: first answers %s; later reads of those not told: %s" % (n, dict(seen), later), flush=True)
    warm(c)
    time.sleep(3)
    return seen


def body(c):
    warm(c)
    time.sleep(3)
    seen = collections.Counter()
    for n in range(1, 3 if CONTROL else 7):
        seen += one_round(c, n)
        if set(seen) != {409}:
            break
    return set(seen) == {409}, "sessions whose post was lost got %s in the east" % dict(seen)


main(body)
