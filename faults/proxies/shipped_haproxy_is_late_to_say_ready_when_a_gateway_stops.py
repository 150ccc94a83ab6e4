"""When one gateway stops just as the other has become ready, deploy/haproxy.cfg passes `/readyz` within the half second that the clients wait before they go abroad.

Usage: SCRIPT bin/feedshift. Needs haproxy and openssl. The gateways are stand-ins. Once neither is ready, `/readyz` must fail.
"""

import time

from apps_lib import folder
from operator_lib import main
from stand_in_gateways_lib import GATEWAYS, Gateway, certificates, outcome, proxy


def body(bin, _):
    with folder() as top:
        serving, calling = certificates(top)
        gateways = [Gateway(port, serving) for port in GATEWAYS]

        def probe():
            began = time.monotonic()
            status = outcome(calling, "GET", "/readyz", None, {})
            return "late" if time.monotonic() - began > 0.5 else "ready" if status in (200, "changed") else status

        with proxy(bin, top, "haproxy"):
            got = []
            # Each change comes at another moment between two of HAProxy's checks.
            for _ in range(4):
                gateways[0].state, gateways[1].state = "ready", "cut off"
                time.sleep(4.3)
                gateways[0].state, gateways[1].state = "stopped", "ready"
                got.append(probe())
            gateways[1].state = "unready"
            time.sleep(6)
            last = outcome(calling, "GET", "/readyz", None, {})
        return set(got) == {"ready"} and last == 503, "with one gateway ready, /readyz was %s, and with none it gave %s" % (got, last)


main(body)
