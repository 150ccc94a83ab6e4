"""While gateway_tls has two authorities, as docs/deploying.md says for a change of issuer, `tls renew` fails if the cluster's own is second.
It blames the key, and renews not even the nodes' certificate. Authority.issue reads only the first. control: the cluster's own is first."""

import shutil

from cert_lib import CA, DAY, FLAGS, LINES, Pki
from operator_lib import Deployed, main


def body(bin, control):
    c = Deployed(bin, LINES, *FLAGS)
    try:
        c.plan()
        p = Pki(c)
        p.issue("root", None, 999 * DAY, CA)
        both = [p.read("root"), c.file["gateway_tls"]["authority"]]
        c.edit(lambda f: f["gateway_tls"].update(authority="".join(reversed(both) if control else both)))
        r = c.run("tls", "renew")
        return r.returncode == 0, "tls renew gave %d: %s" % (r.returncode, (r.stdout + r.stderr).strip())
    finally:
        shutil.rmtree(c.top)


main(body)
