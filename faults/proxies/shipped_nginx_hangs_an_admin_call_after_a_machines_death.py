"""Behind deploy/nginx.conf, admin calls are answered within 10 s, also just after a gateway has gone silent.

Usage: SCRIPT bin/feedshift. Needs nginx and openssl. The gateways are stand-ins.
"""

from apps_lib import folder
from operator_lib import main
from stand_in_gateways_lib import GATEWAYS, Gateway, certificates, outcome, proxy


def body(bin, _):
    with folder() as top:
        serving, calling = certificates(top)
        gateways = [Gateway(port, serving) for port in GATEWAYS]
        with proxy(bin, top, "nginx"):
            got = []
            for state in "ready", "frozen":
                gateways[0].state = state
                got += [outcome(calling, "GET", "/v1/admin/migration", None, {}) for _ in gateways]
        return set(got) == {200}, "two calls before the silence and two after it got %s" % got


main(body)
