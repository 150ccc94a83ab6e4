"""Behind deploy/nginx.conf, a call for the stream waits for an event, and a watcher for a change. Nothing is written for 17 s.

Right: both get the event that is then written, and nginx leaves no gateway out meanwhile.
Usage: SCRIPT bin/feedshift [control]. Needs nginx and haproxy. The control does the same behind deploy/haproxy.cfg.
"""

import concurrent.futures
import contextlib
import http.client
import pathlib
import time

from apps_lib import FLAGS, shipped_proxy, side
from fs import checkin
from operator_lib import Deployed, main

QUIET_SECONDS = 17  # longer than the gap between a watcher's comment lines


def body(bin, control):
    with Deployed(bin, side("east"), *FLAGS, heap=300) as c, shipped_proxy(c, "haproxy" if control else "nginx") as url:
        position = c.get(url, "/v1/stream?after=now", token=c.token(admin=True))[1]["position"]
        began = time.monotonic()

        def wait_for_event():
            status, page, _ = c.get(url, "/v1/stream?wait=30&after=" + position, token=c.token(admin=True), conn=c.connect(url, timeout=40))
            return status == 200 and len(page["events"]) == 1, "the stream's call got %d after %.0f s" % (status, time.monotonic() - began)

        def wait_for_change():
            conn = c.connect(url, timeout=40)
            conn.request("GET", "/v1/counters?restaurants=7", headers={"Authorization": "Bearer " + c.token(), "Accept": "text/event-stream"})
            has_changed = False
            with contextlib.suppress(OSError, http.client.HTTPException):
                has_changed = any(b'"checkins":1' in line for line in conn.getresponse())
            return has_changed, "the watcher %s after %.0f s" % ("saw the change" if has_changed else "was cut off", time.monotonic() - began)

        with concurrent.futures.ThreadPoolExecutor() as pool:
            waiting = [pool.submit(wait_for_event), pool.submit(wait_for_change)]
            time.sleep(QUIET_SECONDS)
            c.save([checkin(1, 1)], url)
            outcomes = [each.result() for each in waiting]
        log = "" if control else pathlib.Path(c.top, "nginx.log").read_text()
        outcomes.append(("upstream" not in log, "nginx logged %d failures of gateways" % log.count("upstream timed out")))
        return all(right for right, _ in outcomes), "; ".join(saw for _, saw in outcomes)


main(body)
