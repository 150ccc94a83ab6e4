"""The gateways serve the operator's own certificate (90 days), whose intermediate, in the same `certificate` field, ends in 20 s.
Right: feedshift_certificate_expiry_seconds gives that time, so the alerts fire.
control: it is the leaf that ends in 20 s. Needs the openssl command."""

import os
import subprocess
import time

from fs import until
from operator_lib import Deployed, SetUp, main


def body(bin, control):
    lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:

        def openssl(words):
            subprocess.run(["openssl", *words.split()], cwd=c.top, check=True, capture_output=True)

        def put(name, text):
            c.put(os.path.join(c.top, name), text)

        def pem(name):
            with open(os.path.join(c.top, name)) as f:
                return f.read()

        def issue(name, by, end, extensions):
            put("ext", extensions + "\nauthorityKeyIdentifier=keyid\n")
            openssl("req -newkey rsa:2048 -nodes -keyout %s.key -out csr -subj /CN=%s" % (name, name))
            date = time.strftime("%y%m%d%H%M%SZ", time.gmtime(end))
            openssl("ca -batch -notext -config ca.cnf -cert %s.pem -keyfile %s.key -in csr -enddate %s -extfile ext -out %s.pem" % (by, by, date, name))

        put("ca.cnf", "[ca]\ndefault_ca=d\n[d]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\npolicy=p\n[p]\ncommonName=supplied\n")
        put("index", "")
        openssl("req -x509 -newkey rsa:2048 -nodes -keyout root.key -out root.pem -subj /CN=root -days 999 -addext keyUsage=keyCertSign")
        soon, late = time.time() + 20, time.time() + 90 * 86400
        gateways = c.names(role="gateway")
        issue("middle", "root", late if control else soon, "basicConstraints=critical,CA:true\nkeyUsage=keyCertSign")
        issue("leaf", "middle", soon if control else late, "subjectAltName=" + ",".join("IP:" + c.node(n)["host"] for n in gateways))
        c.edit(lambda f: f.update(gateway_tls={"authority": pem("root.pem"), "certificate": pem("leaf.pem") + pem("middle.pem"), "key": pem("leaf.key")}))
        c.spread()
        if not until(lambda: all(c.get(g, "/v1/restaurants/7/counters")[0] == 200 for g in gateways), 15):
            raise SetUp("the gateways do not serve the new certificate")
        g = gateways[0]
        left = c.metric(g, "feedshift_certificate_expiry_seconds")[""] - time.time()
        time.sleep(soon + 2 - time.time())
        print("an app now gets", c.get(g, "/v1/restaurants/7/counters")[:2])
        print(c.run("nodes", "list").stdout)
        return left < 60, "20 s before apps were refused, the gauge gave %.0f s to the end" % left


main(body)
