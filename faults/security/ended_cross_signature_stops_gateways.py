"""`authority` is an issuer's chain file: the intermediate, and the root as cross-signed by an older root. When only that cross-signature has
ended, apps that trust the root go on, and 0.6.0 starts. Right: a gateway starts. control: the cross-signature has not ended."""

import time

from cert_lib import CA, DAY, FLAGS, LINES, Pki
from fs import until
from operator_lib import Deployed, SetUp, main


def body(bin, control):
    with Deployed(bin, LINES, *FLAGS) as c:
        p, g = Pki(c), c.names(role="gateway")[0]
        p.issue("old", None, 900 * DAY, CA)
        p.issue("root", None, 900 * DAY, CA)
        start, end = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + s)) for s in (-30 * DAY, 99 * DAY if control else 12))
        p.openssl(
            "ca -batch -notext -config ca.cnf -cert old.pem -keyfile old.key -in csr -startdate %s -enddate %s -extfile ext -out cross.pem" % (start, end)
        )
        p.issue("middle", "root", 300 * DAY, CA)
        p.issue("leaf", "middle", 60 * DAY)
        p.serve(["middle", "cross"], ["leaf", "middle"])
        if not until(lambda: p.ask(g, p.read("root")) == 200, 8):
            raise SetUp("the gateway does not serve the certificate")
        time.sleep(12)
        before, left = p.ask(g, p.read("root")), p.days_left(g)
        print(c.run("nodes", "list").stdout)
        c.stop(g)
        c.start(g)
        until(lambda: p.ask(g, p.read("root")) == 200, 20)
        after = p.ask(g, p.read("root"))
        return after == 200, "an app gets %s, gauge %.1f days; after a restart %s; log: %s" % (before, left, after, c.log(g)[-200:])


main(body)
