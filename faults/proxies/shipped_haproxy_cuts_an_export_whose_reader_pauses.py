"""deploying.md: behind deploy/haproxy.cfg the whole API works. limits.md gives a reader 5 minutes to take one chunk of an export.

The reader of an export pauses for 100 s, as `feedshift export | loader` does when the loader waits. Behind the shipped HAProxy the export is cut off.
The same export, read at the same time from a gateway, is whole.
Right: both exports are whole. With `control` the pause is 60 s.
"""

import http.client
import os
import time

from apps_lib import FLAGS, shipped_proxy, side
from fs import checkin
from list_nodes_lib import CONTROL, load, main, need
from operator_lib import Deployed

POSTS = 2000


def rest_of(answer):
    lines = 0
    try:
        while chunk := answer.read1(1 << 20):
            lines += chunk.count(b"\n")
        return lines, "ended"
    except (OSError, http.client.HTTPException) as e:
        return lines, type(e).__name__


def body(bin):
    with Deployed(bin, side("east"), *FLAGS, heap=300) as c, shipped_proxy(c, "haproxy") as url:
        load(c, "eg1", POSTS, lambda i: checkin(100 + i, i, text=os.urandom(15000).hex()), batch=30)
        answers = {}
        for way, address in ("haproxy", url), ("gateway", "eg2"):
            conn = c.connect(address, timeout=60)
            conn.request("GET", "/v1/admin/export?scope=local", headers={"Authorization": "Bearer " + c.token(admin=True)})
            answers[way] = conn.getresponse()
            need(answers[way].status == 200, "an export got %d" % answers[way].status)
        time.sleep(60 if CONTROL else 100)
        got = {way: rest_of(answer) for way, answer in answers.items()}
        need(got["gateway"][0] >= POSTS, "the gateway's own export is short: %s" % (got,))
        return got["haproxy"] == got["gateway"], "of %d events, the exports gave these lines: %s" % (POSTS, got)


main(body)
