"""Sessions post in the east and then read in the west. Every disk of both sides is put back, so the posts are lost. Nobody vouches.
The users go on liking things in the east as soon as it takes writes, and read only when all is calm again.
Right: 409 once. Wrong: 404 for the user's own acknowledged post.
control: they write only 5 s after the cluster is up."""

import collections
import threading
import time

from clients_lib import CONTROL, main, warm
from fs import T0, checkin, until
from lost_lib import with_all_disks

H = "Feedshift-Session"


def one_round(c, n):
    sessions, go, over = {}, threading.Event(), threading.Event()
    users = range(1000 * n, 1000 * n + 12)

    def post_and_read():
        for user in users:
            wrote = until(lambda: (a := c.post([checkin(user, 1)]))[0] == 200 and a, 30)
            read = until(lambda: (a := c.get("/v1/users/%d/posts/1" % user, "west-gateway-1", headers={H: wrote[2][H]}))[0] == 200 and a, 30)
            sessions[user] = read[2][H]

    def like(user):
        go.wait()
        i = 1
        while not over.is_set():
            likes = [{"id": i + k, "actor": user, "time": T0, "type": "like", "post": {"author": 1, "id": 1}} for k in range(1, 21)]
            status, _, headers = c.post(likes, "east-gateway-%d" % (1 + user % 2), headers={H: sessions[user]})
            if status == 200:
                i, sessions[user] = i + 20, headers[H]
            time.sleep(0.1)

    threads = [threading.Thread(target=like, args=(u,), daemon=True) for u in users]
    for t in threads:
        t.start()
    with_all_disks(c, post_and_read, lambda: CONTROL or go.set())
    time.sleep(5)
    go.set()
    time.sleep(2)
    over.set()
    for t in threads:
        t.join()
    seen = collections.Counter(until(lambda: (s := c.get("/v1/users/%d/posts/1" % u, headers={H: sessions[u]})[0]) not in (0, 503) and s, 20) for u in users)
    print(time.strftime("%T"), "round %d: %s" % (n, dict(seen)), flush=True)
    return seen


def body(c):
    warm(c)
    seen = collections.Counter()
    for n in range(1, 3 if CONTROL else 5):
        seen += one_round(c, n)
        if set(seen) != {409}:
            break
    return set(seen) == {409}, "sessions whose post was lost got %s" % dict(seen)


main(body)
