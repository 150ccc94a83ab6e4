"""Behind deploy/nginx.conf with three gateways, a read whose 503 takes 3.2 s, as in a partition, gets it within the clients' 10 s.

Usage: SCRIPT bin/feedshift. Needs nginx and openssl. The gateways are stand-ins.
"""

import time

from apps_lib import folder
from operator_lib import main
from stand_in_gateways_lib import GATEWAYS, Gateway, Handler, certificates, outcome, proxy

THIRD = 7003


class Slow(Handler):
    def do_GET(self):
        time.sleep(3.2)
        self.send_response(503)
        self.send_header("Feedshift-Ready", "true")
        self.send_header("Content-Length", "0")
        self.end_headers()


def body(bin, _):
    with folder() as top:
        serving, calling = certificates(top)
        for port in (*GATEWAYS, THIRD):
            Gateway(port, serving).RequestHandlerClass = Slow
        with proxy(bin, top, "nginx", THIRD):
            began = time.monotonic()
            got = outcome(calling, "GET", "/v1/users/1/feed", None, {})
            took = time.monotonic() - began
        return got == 503, "the read got %s after %.1f s" % (got, took)


main(body)
