"""Sound gateways have equal weights and want requests "in proportion to them", and the shipped HAProxy file follows the weights.

Trigger: 200 screens watch counters through deploy/haproxy.cfg. One of two gateways restarts, as in an upgrade, and its watchers open again at the
other. Then eight callers read pages.
Right: each gateway answers at least a quarter of those pages.
Needs haproxy. The control has the same restart, and no watchers.
"""

import concurrent.futures
import contextlib
import http.client
import signal
import threading
import time

from apps_lib import FLAGS, shipped_proxy, side
from fs import checkin, until
from operator_lib import Deployed, SetUp, main

WATCHERS, CALLERS, PAGES = 200, 8, 250


def body(bin, control):
    with Deployed(bin, side("east"), *FLAGS, heap=300) as c, shipped_proxy(c, "haproxy") as url:
        gateways, open_now, over, token = c.names("east", "gateway"), set(), threading.Event(), c.token()
        c.save([checkin(1, 1)], url)

        def watch(screen):
            while not over.is_set():
                with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(c.connect(url, timeout=25)) as conn:
                    conn.request("GET", "/v1/counters?users=%d" % screen, headers={"Authorization": "Bearer " + token, "Accept": "text/event-stream"})
                    for line in conn.getresponse():
                        if line.startswith(b"data:"):
                            open_now.add(screen)
                open_now.discard(screen)
                time.sleep(0.5)

        def settle():
            if not until(lambda: len(open_now) == (0 if control else WATCHERS), 60):
                raise SetUp("only %d watchers are open" % len(open_now))
            if not until(lambda: all(c.get(name, "/readyz/reads/full")[0] == 200 for name in gateways), 60):
                raise SetUp("a gateway does not want its full share")
            time.sleep(4)

        def answered():
            counts = [c.metric(name, "feedshift_gateway_requests_total") for name in gateways]
            return [sum(value for labels, value in each.items() if '"page"' in labels) for each in counts]

        def read_pages(_):
            with contextlib.closing(c.connect(url)) as conn:
                for _ in range(PAGES):
                    if c.get(url, "/v1/users/1/feed", conn=conn, token=token)[0] != 200:
                        raise SetUp("a page failed")
                    time.sleep(0.02)

        for screen in range(0 if control else WATCHERS):
            threading.Thread(target=watch, args=(screen,), daemon=True).start()
            time.sleep(0.02)
        settle()
        c.stop(gateways[0], how=signal.SIGTERM)
        time.sleep(3)
        c.start(gateways[0])
        c.await_ready()
        settle()
        before = answered()
        with concurrent.futures.ThreadPoolExecutor(CALLERS) as pool:
            list(pool.map(read_pages, range(CALLERS)))
        shares = [int(now - then) for now, then in zip(answered(), before, strict=True)]
        weights = [c.get(name, "/healthz")[2]["Feedshift-Weights"] for name in gateways]
        over.set()
        if sum(shares) < CALLERS * PAGES:
            raise SetUp("the gateways counted only %s pages" % shares)
        return min(shares) >= sum(shares) / 4, "the restarted gateway answered %d pages and the other %d; their weights are %s" % (*shares, weights)


main(body)
