"""Behind deploy/nginx.conf and deploy/haproxy.cfg alike, reads, writes and admin calls get through while any gateway would answer them.

An export goes at the pace of its reader. A proxy that spools it takes nothing while it drains that spool, and the gateway hangs up.

Usage: SCRIPT bin/feedshift. Needs nginx, haproxy and openssl. The two gateways are stand-ins, so that each state lasts as long as the case needs.
"""

import contextlib
import http.client
import time

from apps_lib import folder
from operator_lib import main, say
from stand_in_gateways_lib import GATEWAYS, PROXY, Gateway, Handler, certificates, outcome, proxy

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


# The buffers of the sockets on the way hold far less than half of this.
EXPORT_MIB = 128


class Exporting(Handler):
    sent_mib = 0

    def do_GET(self):
        if self.path != "/v1/admin/export":
            super().do_GET()
            return
        self.send_response(200)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        for mib in range(EXPORT_MIB):
            self.wfile.write(b"100000\r\n" + b"x" * (1 << 20) + b"\r\n")
            Exporting.sent_mib = mib + 1
        self.wfile.write(b"0\r\n\r\n")


def paused_export(calling):
    """Gives the MiB that the gateway could send before the reader took any, and those that the reader then got."""
    Exporting.sent_mib, ahead = 0, None
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", PROXY, timeout=10, context=calling)) as connection:
        connection.request("GET", "/v1/admin/export")
        answer = connection.getresponse()
        while ahead != Exporting.sent_mib:
            ahead = Exporting.sent_mib
            time.sleep(1)
        return ahead, len(answer.read()) / (1 << 20)


def body(bin, _):
    with folder() as top:
        serving, calling = certificates(top)
        gateways, failed = [Gateway(port, serving) for port in GATEWAYS], []
        for gateway in gateways:
            gateway.RequestHandlerClass = Exporting
        for kind in "nginx", "haproxy":
            gateways[0].state = gateways[1].state = "ready"
            with proxy(bin, top, kind):
                ahead, got = paused_export(calling)
                say(kind, "took", ahead, "MiB of an export ahead of its reader, who then got", got)
                if ahead > EXPORT_MIB / 2 or got != EXPORT_MIB:
                    failed.append("%s with an export's paused reader" % kind)
                for first, second, seconds in CASES:
                    gateways[0].state, gateways[1].state = first, second
                    time.sleep(seconds)
                    got = [outcome(calling, *call) for call in CALLS for _ in gateways]
                    say(kind, first, second, got)
                    if set(got) != {200}:
                        failed.append("%s before a %s and a %s gateway" % (kind, first, second))
        return not failed, "of %d cases, these had failed calls: %s" % (2 * (len(CASES) + 1), failed)


main(body)
