"""One of two list nodes hangs while 6,000 watchers are open. The other node's watchers end too, and its pages fail.

Promise (docs/guarantees.md): a list node costs the reads of its own shards. docs/streams.md: a watcher ends when a read would get 503.
Right: reads and watchers of the other node's shards go on. Control: the same fault with 40 watchers.
"""

import collections
import os
import resource
import signal
import socket
import threading
import time
import urllib.parse

from fs import checkin
from list_nodes_lib import CONTROL, TwoLists, main, need, say

WATCHERS = int(os.environ.get("WATCHERS", 40 if CONTROL else 6000))


def body(bin):
    resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
    with TwoLists(bin, copies=1) as c:
        c.save([checkin(1, 1)], "eg")
        holder = {shard["shard"]: shard["holders"][0] for shard in c.shards("east")}
        conn, token, url = c.connect("eg"), c.token(), urllib.parse.urlparse(c.node("eg")["url"])
        users = range(100, 100 + WATCHERS)
        sound = [u for u in users if holder[int(c.get("eg", "/v1/users/%d/posts" % u, conn=conn, token=token)[2]["Feedshift-Shard"])] == "l1"]
        watchers = {}
        for user in users:
            watchers[user] = s = socket.create_connection((url.hostname, url.port), 10)
            s.sendall(
                b"GET /v1/counters?users=%d HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nAccept: text/event-stream\r\n\r\n" % (user, token.encode())
            )
            need(b" 200 " in s.recv(4096)[:20], "watcher %d was refused" % len(watchers))
        calls, over = [], threading.Event()

        def read(user):
            own = c.connect("eg")
            while not over.wait(0.05):
                began = time.time()
                status, answer, _ = c.get("eg", "/v1/users/%d/posts" % user, conn=own, token=token)
                calls.append((began, time.time() - began, status, status != 200 and str(answer)[-110:]))

        [threading.Thread(target=read, args=(user,), daemon=True).start() for user in sound[:10]]
        time.sleep(5)
        need(all(call[2] == 200 for call in calls), "reads fail before the fault")
        began = time.time()
        c.stop("l2") if os.environ.get("FAULT") == "kill" else c.procs["l2"].send_signal(signal.SIGSTOP)
        time.sleep(14)
        over.set()

        def has_ended(s):
            s.setblocking(False)
            try:
                return s.recv(65536).endswith(b"0\r\n\r\n") or s.recv(1) == b""
            except BlockingIOError:
                return False

        during = [call for call in calls if call[0] > began]
        failed, ended = [call for call in during if call[2] != 200], sum(has_ended(watchers[user]) for user in sound)
        say("%s %s" % (collections.Counter(call[3] for call in failed), [round(call[0] - began, 1) for call in failed[:1] + failed[-1:]]))
        say("of the others, %d ended" % sum(has_ended(watchers[user]) for user in set(users) - set(sound)))
        return not failed and not ended, "%d of the sound node's %d watchers ended; %d of its %d pages failed, and the slowest took %.1f s" % (
            ended,
            len(sound),
            len(failed),
            len(during),
            max(call[1] for call in during),
        )


main(body)
