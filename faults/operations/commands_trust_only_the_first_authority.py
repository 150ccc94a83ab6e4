"""Commands trust only the first certificate in gateway_tls.authority, though nodes and `tls authority` take all of them.

The operator serves a certificate of their own, and during a change of authority the field holds the old root and the new one.
Nodes accept the file, and apps that trust `tls authority` work. Right: `migrate status` works too. Needs the openssl command.

control: the issuing root comes first.
"""

import os
import subprocess

from fs import until
from operator_lib import Deployed, SetUp, main


def body(bin, control):
    lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:

        def openssl(words):
            subprocess.run(["openssl", *words.split()], cwd=c.top, check=True, capture_output=True)

        def pem(name):
            with open(os.path.join(c.top, name)) as f:
                return f.read()

        for root in "old", "new":
            openssl("req -x509 -newkey rsa:2048 -nodes -keyout %s.key -out %s.pem -subj /CN=%s -days 99 -addext keyUsage=keyCertSign" % (root, root, root))
        c.put(
            os.path.join(c.top, "ext"), "authorityKeyIdentifier=keyid\nsubjectAltName=" + ",".join("IP:" + c.node(n)["host"] for n in c.names(role="gateway"))
        )
        openssl("req -newkey rsa:2048 -nodes -keyout leaf.key -out leaf.csr -subj /CN=feeds")
        openssl("x509 -req -in leaf.csr -CA new.pem -CAkey new.key -CAcreateserial -days 90 -extfile ext -out leaf.pem")
        roots = pem("new.pem") + pem("old.pem") if control else pem("old.pem") + pem("new.pem")
        c.edit(lambda f: f.update(gateway_tls={"authority": roots, "certificate": pem("leaf.pem"), "key": pem("leaf.key")}))
        c.spread()
        if not until(lambda: all(c.get(g, "/v1/restaurants/7/counters")[0] == 200 for g in c.names(role="gateway")), 15):
            if c.metric("e2", "feedshift_node_cluster_file_refused").get("") == 1:
                return True, "the nodes refuse the file"
            raise SetUp("the gateways do not serve the new certificate")
        r = c.run("migrate", "status")
        return r.returncode == 0, "apps get 200, and migrate status exits with %d: %s" % (r.returncode, r.stderr.strip()[:260])


main(body)
