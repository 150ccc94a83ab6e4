"""`authority` is the issuer's usual bundle, intermediate and root. Gateways then swap a sound certificate for one whose intermediate has
ended, apps are refused, and `nodes list` says nothing. The gauge also misses the root's end.

CertificateCheck makes each certificate of `authority` a trust anchor, so the path stops at the intermediate, whose dates PKIX ignores.
Right: the file is refused, as it is in the control, and the gauge gives the root's end. control: `authority` is the root alone.
"""

from cert_lib import CA, DAY, FLAGS, LINES, Pki
from fs import until
from operator_lib import Deployed, SetUp, main


def body(bin, control):
    with Deployed(bin, LINES, *FLAGS) as c:
        p, g = Pki(c), c.names(role="gateway")[0]
        p.issue("root", None, 3 * DAY, CA)
        for name, days in ("sound", 300), ("ended", -1):
            p.issue(name, "root", days * DAY, CA)
            p.issue(name + "-leaf", name, 60 * DAY)
        p.serve(["root"] if control else ["sound", "root"], ["sound-leaf", "sound"])
        if not until(lambda: p.ask(g, p.read("root")) == 200, 20):
            raise SetUp("the gateway does not serve the first certificate")
        left = p.days_left(g)
        p.serve(["root"] if control else ["ended", "root"], ["ended-leaf", "ended"])
        until(lambda: p.ask(g, p.read("root")) != 200, 6)
        got = p.ask(g, p.read("root"))
        print(c.run("nodes", "list").stdout)
        return got == 200 and left < 4, "with a root that ends in 3 days the gauge gave %.0f; after the file with an ended intermediate an app gets %s" % (
            left,
            got,
        )


main(body)
