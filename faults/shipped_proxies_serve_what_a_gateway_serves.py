"""Behind deploy/nginx.conf and deploy/haproxy.cfg alike, reads, writes and admin calls get through while any gateway would answer them.

Usage: SCRIPT bin/feedshift. Needs nginx, haproxy and openssl. The two gateways are stand-ins, so that each state lasts as long as the case needs.
"""

import time

from apps_lib import folder
from operator_lib import main, say
from stand_in_gateways_lib import GATEWAYS, Gateway, certificates, outcome, proxy

CALLS = [
    ("GET", "/v1/users/1/feed", None, {}),
    ("GET", "/v1/counters?posts=" + "1" * 32_000, None, {"Baggage": "x" * 32_000}),
    ("POST", "/v1/events", b"x" * 100, {}),
    ("POST", "/v1/events", b"x" * (8 << 20), {}),
    ("GET", "/v1/admin/migration", None, {}),
    ("POST", "/v1/admin/migration/cutover", b"{}", {}),
]

# Each case has the two gateways' states, and the seconds that a proxy gets to notice them.
# An unready gateway fails its checks but answers calls, as in a partial outage. A cut off one answers only /healthz.
CASES = [
    ("ready", "ready", 1),
    ("stopped", "ready", 0),
    ("ready", "stopped", 2),
    ("ready", "cut off", 4),
    ("unready", "unready", 11),
    ("frozen", "unready", 10),
    ("frozen", "ready", 2),
]


def body(bin, _):
    with folder() as top:
        serving, calling = certificates(top)
        gateways, failed = [Gateway(port, serving) for port in GATEWAYS], []
        for kind in "nginx", "haproxy":
            gateways[0].state = gateways[1].state = "ready"
            with proxy(bin, top, kind):
                for first, second, seconds in CASES:
                    gateways[0].state, gateways[1].state = first, second
                    time.sleep(seconds)
                    got = [outcome(calling, *call) for call in CALLS for _ in gateways]
                    say(kind, first, second, got)
                    if set(got) != {200}:
                        failed.append("%s before a %s and a %s gateway" % (kind, first, second))
        return not failed, "of %d cases, these had failed calls: %s" % (2 * len(CASES), failed)


main(body)
