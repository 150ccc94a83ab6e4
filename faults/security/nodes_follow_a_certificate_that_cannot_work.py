"""Running nodes took over a certificate with which no handshake succeeds, and raised no alert.

Usage: SCRIPT bin/feedshift. Needs openssl. Sound certificates of the same issuer are the control, and must be taken over.
"""

from cert_lib import CA, DAY, FLAGS, LINES, Pki
from fs import until
from operator_lib import Deployed, main, say

CURVE = "ec -pkeyopt ec_paramgen_curve:"


def body(bin, _):
    with Deployed(bin, LINES, *FLAGS, heap=300) as c:
        pki, wrong = Pki(c), []
        pki.issue("root", None, 90 * DAY, CA)
        pki.put("old.pem", c.file["tls"]["authority"])

        def refusing():
            return sum(c.metric(n, "feedshift_node_cluster_file_refused")[""] for n in c.names())

        def offer(label, field, key, extensions, is_sound=False):
            before = c.text()
            pki.issue("leaf", "root", 90 * DAY, extensions, key)
            pki.serve(["root", "old"], ["leaf", "leaf.key"] if is_sound else ["leaf"], field=field)
            if not until(lambda: refusing() == (0 if is_sound else 8), 20):
                wrong.append(label)
            say("%s: %d of 8 nodes refuse it" % (label, refusing()))
            if not is_sound:
                c.put(c.config, before)
                c.spread()
                until(lambda: refusing() == 0, 20)

        offer("P-521", "tls", CURVE + "P-521", pki.hosts)
        offer("Ed25519", "tls", "ed25519", pki.hosts)
        offer("not for signing", "tls", "rsa:2048", pki.hosts + "\nkeyUsage=keyEncipherment")
        offer("another host", "gateway_tls", CURVE + "P-256", "subjectAltName=DNS:other.example.test")
        offer("for clients only", "gateway_tls", CURVE + "P-256", pki.hosts + "\nextendedKeyUsage=clientAuth")
        offer("P-384, with its key in one text", "tls", CURVE + "P-384", pki.hosts, is_sound=True)
        offer("P-521 for gateways, with its key in one text", "gateway_tls", CURVE + "P-521", pki.hosts, is_sound=True)
        c.stop("e1")
        c.start("e1")
        works = until(lambda: c.get("e2", "/v1/users/1/feed")[0] == 200, 30)
        return works and not wrong, "judged wrongly: %s; after a restart, reads %s" % (wrong, "work" if works else "fail")


main(body)
