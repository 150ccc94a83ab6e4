"""Behind deploy/nginx.conf, calls up to the API's limits work, also while a gateway is dead.

Usage: SCRIPT bin/feedshift. Needs nginx. Up to 0.8.0, nginx could not verify a gateway that is named by its address.
"""

import re

from cert_lib import FLAGS, LINES
from fs import checkin
from operator_lib import Deployed, main
from paths import ROOT
from proxy_lib import nginx, servers


def body(bin, _):
    with Deployed(bin, LINES, *FLAGS, heap=300) as c:
        port, tls, gateway = c.port + 3000, c.file["gateway_tls"], c.names("east", "gateway")[0]
        address = "%s:%d" % (c.node(gateway)["host"], port)
        c.put(c.top + "/feedshift-authority.pem", tls["authority"])
        c.put(c.top + "/feedshift.pem", tls["certificate"] + tls["key"])
        text = (ROOT / "deploy/nginx.conf").read_text()
        text = re.sub(r"(    server .*\n)+", servers(c, "east"), text).replace("/etc/nginx", c.top)
        text = text.replace("listen 8400", "listen 127.0.0.1:%d ssl; listen %s" % (port, address))
        url = "https://" + address
        with nginx(c, port, text):
            got = {
                "a write of 3 MB": c.call(url, "POST", "/v1/events", [checkin(1, i, text="x" * 32_000) for i in range(95)])[0],
                "a URL of 20 KB": c.get(url, "/v1/counters?posts=" + ",".join("%d:%d" % (2**62, 2**62 + i) for i in range(500)))[0],
                "a check with OPTIONS": c.call(url, "OPTIONS", "/readyz")[0],
            }
            c.stop(gateway)
            for i in range(4):
                got["write %d after the kill" % i] = c.call(url, "POST", "/v1/events", [checkin(2, i)])[0]
                got["read %d after the kill" % i] = c.get(url, "/v1/users/2/feed")[0]
        failed = {call: status for call, status in got.items() if status != 200}
        return not failed, "of %d calls, these failed: %s" % (len(got), failed)


main(body)
