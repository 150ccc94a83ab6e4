"""Certificates made with the openssl command."""

import http.client
import os
import ssl
import subprocess
import time
import urllib.parse

LINES = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
FLAGS = "--partitions", "1", "--shards", "2", "--cut-ms", "100"
CA = "basicConstraints=critical,CA:true\nkeyUsage=keyCertSign"
DAY = 86400


class Pki:
    def __init__(self, c):
        self.c = c
        self.put(
            "ca.cnf",
            "[ca]\ndefault_ca=d\n[d]\ndatabase=index\nunique_subject=no\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=default\npolicy=p\n[p]\ncommonName=supplied\n",
        )
        self.put("index", "")
        self.hosts = "subjectAltName=" + ",".join("IP:" + c.node(n)["host"] for n in c.names(role="gateway"))

    def openssl(self, words):
        subprocess.run(["openssl", *words.split()], cwd=self.c.top, check=True, capture_output=True)

    def put(self, name, text):
        self.c.put(os.path.join(self.c.top, name), text)

    def read(self, *names):
        return "".join(open(os.path.join(self.c.top, n if "." in n else n + ".pem")).read() for n in names)

    def issue(self, name, by, seconds, extensions=None, key="rsa:2048", begins=-30 * DAY):
        """`by` is None for a root. Without extensions it is for the gateways."""
        self.put("ext", (extensions or self.hosts) + "\nsubjectKeyIdentifier=hash\n" + ("authorityKeyIdentifier=keyid\n" if by else ""))
        self.openssl("req -newkey %s -nodes -keyout %s.key -out csr -subj /CN=%s" % (key, name, name))
        start, end = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + s)) for s in (begins, seconds))
        signer = "-cert %s.pem -keyfile %s.key" % (by, by) if by else "-selfsign -keyfile %s.key" % name
        self.openssl("ca -batch -notext -config ca.cnf %s -in csr -startdate %s -enddate %s -extfile ext -out %s.pem" % (signer, start, end, name))

    def serve(self, authority, chain, key=None, field="gateway_tls"):
        tls = {"authority": self.read(*authority), "certificate": self.read(*chain), "key": self.read(key or chain[0] + ".key")}
        self.c.edit(lambda f: f.update({field: tls}))
        self.c.spread()
        time.sleep(2.5)

    def ask(self, gateway, trusted):
        """What an app that trusts this text gets."""
        u = urllib.parse.urlparse(self.c.node(gateway)["url"])
        conn = http.client.HTTPSConnection(u.hostname, u.port, timeout=5, context=ssl.create_default_context(cadata=trusted))
        try:
            conn.request("GET", "/healthz")
            return conn.getresponse().status
        except OSError as e:
            return repr(e)[:140]
        finally:
            conn.close()

    def days_left(self, gateway):
        return (self.c.metric(gateway, "feedshift_certificate_expiry_seconds")[""] - time.time()) / DAY
