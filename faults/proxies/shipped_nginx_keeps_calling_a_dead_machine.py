"""Behind deploy/nginx.conf, calls soon pass over a gateway whose machine has died without closing its connections.

Usage: SCRIPT bin/feedshift [control]. Needs nginx, haproxy, nft and a network namespace of its own. The control does the same behind deploy/haproxy.cfg.
The callers give up after 10 s, as the shipped clients do. Only calls that begin 5 s or more after the death count.
"""

import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from apps_lib import FLAGS, shipped_proxy, side
from fs import checkin
from operator_lib import Deployed, main


def body(bin, control):
    with Deployed(bin, side("east"), *FLAGS, heap=300) as c, shipped_proxy(c, "haproxy" if control else "nginx") as url:
        ids = itertools.count()

        def calls(number, start, seconds):
            """Gives when each call began, and its status."""
            conn, answers = c.connect(url, timeout=10), []
            while (began := time.time() - start) < seconds:
                call = ("POST", "/v1/events", checkin(1, next(ids))) if number % 2 else ("GET", "/v1/users/1/feed")
                answers.append((round(began), c.call(url, *call, conn=conn)[0]))
                time.sleep(0.02)
            return answers

        def load(callers, seconds):
            start = time.time()
            with ThreadPoolExecutor(callers) as pool:
                return [answer for answers in pool.map(lambda number: calls(number, start, seconds), range(callers)) for answer in answers]

        load(60, 4)
        host, port = c.node("eg1")["url"].split("//")[1].split(":")
        drops = "ip daddr %s tcp dport %s drop; ip saddr %s tcp sport %s drop;" % (host, port, host, port)
        subprocess.run(["nft", "table ip apps { chain dead { type filter hook input priority 0; %s }; }" % drops], check=True)
        try:
            c.stop("eg1")
            time.sleep(5)
            answers = load(2, 40)
        finally:
            subprocess.run(["nft", "delete table ip apps"])
        failed = sorted(began + 5 for began, status in answers if status != 200)
        return len(failed) <= 2, "two callers got %d answers in 40 s. The calls that began at these seconds after the death hung or failed: %s" % (
            len(answers) - len(failed),
            failed,
        )


main(body)
