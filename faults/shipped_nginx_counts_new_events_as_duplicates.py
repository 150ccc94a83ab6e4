"""Behind deploy/nginx.conf, the caller learns how many events a write had saved when a gateway answered it with 503.

Usage: SCRIPT bin/feedshift. Needs nginx and openssl. The gateways are stand-ins, which save 6 of 10 new events at the first attempt.
"""

from apps_lib import folder
from operator_lib import main
from stand_in_gateways_lib import GATEWAYS, Gateway, certificates, proxy, scripted, write


def body(bin, _):
    with folder() as top:
        serving, calling = certificates(top)
        gateways = [Gateway(port, serving) for port in GATEWAYS]
        answers = iter([(503, {"saved": 6}), (200, {"saved": 4, "duplicates": 6})])
        scripted(gateways, lambda: next(answers))
        with proxy(bin, top, "nginx"):
            got = [write(calling)]
            if got[0][0] == 503:
                got.append(write(calling))
        return sum(receipt["saved"] for _, receipt in got) == 10, "for 10 new events, the caller got %s" % got


main(body)
