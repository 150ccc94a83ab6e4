"""P114: an export that breaks off must not end as a whole one does. Under HTTP/1.0 (nginx's default towards an upstream)
docs/api.md promises a reset. Over HTTPS, deploy's default, the gateway sends TLS's close_notify, which is the clean end.
Control: the same with `deploy --no-https`."""

import subprocess

from fs import T0
from operator_lib import Deployed, SetUp, main

HOSTS = ["%s%d %s 1 %s" % (dc[0], i, dc, "gateway,list" if i == 1 else "log,control,row") for dc in ("east", "west") for i in (1, 2, 3, 4)]
EVENTS = 1500


def body(bin, control):
    with Deployed(bin, HOSTS, "--shards", "2", "--partitions", "2", *["--no-https"] * control, heap=300) as c:
        for first in range(0, EVENTS, 50):
            c.save(
                [
                    {"id": i, "actor": i % 16, "time": T0 + i, "type": "edit", "post": {"author": i % 16, "id": 10**9}, "text": "x" * 30000}
                    for i in range(first, first + 50)
                ],
                "e1",
            )
        c.put(c.top + "/header", "Authorization: Bearer " + c.token(True))
        c.put(c.top + "/authority", c.file["tls"]["authority"])
        curl = subprocess.Popen(
            [
                "curl",
                "-sS",
                "--fail",
                "--noproxy",
                "*",
                "--http1.0",
                "--no-alpn",
                "--max-time",
                "90",
                "--cacert",
                c.top + "/authority",
                "-H",
                "@" + c.top + "/header",
                c.node("e1")["url"] + "/v1/admin/export",
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        got = curl.stdout.read(100000)
        c.stop("e2", "e3", "e4")
        got += curl.stdout.read()
        code, lines = curl.wait(), got.count(b"\n")
        if lines >= EVENTS or len(got) < 100000:
            raise SetUp("the export did not break off midway: %d lines, exit %d" % (lines, code))
        return code != 0, "curl got %d of %d lines and exited with %d %s" % (lines, EVENTS, code, curl.stderr.read().decode().strip())


main(body)
