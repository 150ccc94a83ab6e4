"""A session does not see its own acknowledged write, if that write was a retry in the other data center.

An app sends a check-in to the west and never gets the answer. It sends it again to the east, which has already shown it
and answers 200 with "duplicates": 1. The session of that answer does not name the event. So a read in the west with that
session gets 200 without the check-in, while the west's store is a moment behind (here: paused for under a second).
With `control` the first attempt is left out, so the east saves the event itself.
"""

import json
import os
import signal
import socket
import sys
import threading
import time

from fs import Cluster, checkin, launcher, until, verdict

CONTROL = "control" in sys.argv[2:]
WEST, EAST, SESSION = "west-gateway-1", "east-gateway-1", "Feedshift-Session"


def send_and_lose_the_answer(c, event):
    body = json.dumps(event).encode()
    s = socket.create_connection(c.address(WEST))
    s.sendall(
        b"POST /v1/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n"
        b"Content-Length: %d\r\n\r\n%s" % (c.file["app_token"].encode(), len(body), body)
    )
    return s


def trial(c, n):
    """Gives the number of check-ins that the session read, or None if the trial says nothing."""
    event, store, got = checkin(n, n, restaurant=n), c.node("west-list-1")["pid"], []
    os.kill(store, signal.SIGSTOP)
    try:
        if not CONTROL:
            with send_and_lose_the_answer(c, event):
                if not until(lambda: c.checkins(n, EAST) == 1, 3, 0.01):
                    return None
            time.sleep(0.15)
        status, body, headers = c.post(event, EAST)
        if status != 200:
            return None
        reader = threading.Thread(target=lambda: got.extend(c.get("/v1/restaurants/%d/counters" % n, WEST, headers={SESSION: headers[SESSION]})))
        reader.start()
        time.sleep(0.08)
    finally:
        os.kill(store, signal.SIGCONT)
    reader.join()
    print("write:", status, body, "then read with its session:", got[0], got[1], flush=True)
    return got[1]["checkins"] if got[0] == 200 else None


try:
    with Cluster(launcher(), "--list-copies", "1") as c:
        for i in range(1, 40):  # so that no node is cold
            c.save([checkin(i, i)], (EAST, WEST)[i % 2])
            c.checkins(7, EAST), c.checkins(7, WEST)
        seen = []
        for n in range(1001, 1013):
            time.sleep(1.5)
            seen.append(trial(c, n))
except Exception as e:
    print("set-up failed: %r" % e)
    sys.exit(2)
answered = [x for x in seen if x is not None]
if not answered:
    print("set-up failed: no read was answered")
    sys.exit(2)
verdict(0 not in answered, "%d of %d reads with the write's session lacked that write" % (answered.count(0), len(answered)))
