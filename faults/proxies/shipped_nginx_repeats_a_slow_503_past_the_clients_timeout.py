"""Behind deploy/nginx.conf, a write that waits 4 s for a silent archive gets its 503 within the clients' 10 s.

Usage: SCRIPT bin/feedshift. Needs nginx and openssl. The gateways are stand-ins. A batcher needs that answer to set the old event aside.
"""

import time

from apps_lib import folder
from operator_lib import main
from stand_in_gateways_lib import GATEWAYS, Gateway, certificates, proxy, scripted, write


def body(bin, _):
    with folder() as top:
        serving, calling = certificates(top)
        gateways = [Gateway(port, serving) for port in GATEWAYS]
        scripted(gateways, lambda: time.sleep(4) or (503, {"detail": "(needs_archive)"}))
        with proxy(bin, top, "nginx"):
            began = time.monotonic()
            status, problem = write(calling)
            took = time.monotonic() - began
        return status == 503 and took < 10, "the write got %d %s after %.1f s" % (status, problem, took)


main(body)
