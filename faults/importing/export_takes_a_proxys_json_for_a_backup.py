"""`export --output` exits with 0, and replaces the last backup, only if it got a whole export.

Usage: SCRIPT bin/feedshift [control]. Needs nginx. The client file names an nginx before the gateway.
During the second backup, nginx answers every call with a maintenance notice in JSON, with status 200. In the control the notice is HTML.
"""

import json
import os
import shutil
import subprocess
import types

from apps_lib import Dev, folder
from fs import checkin
from operator_lib import Deployed, SetUp, main
from proxy_lib import nginx

PROXY = 7002


def body(bin, control):
    with folder() as top, Dev(bin, top, "--dir", top + "/dev") as dev:
        dev.save([checkin(1, id) for id in range(100)])
        shutil.copytree(top + "/dev", top + "/desk", ignore=shutil.ignore_patterns("dev-data"))
        with open(top + "/dev/cluster.json") as f:
            Deployed.put(top + "/desk/cluster.json", json.dumps(dict(json.load(f), east_gateways=["http://127.0.0.1:%d" % PROXY])))
        notice = "<h1>Back soon</h1>" if control else '{"status": "maintenance"}'
        site = "server { listen 127.0.0.1:%d; location / { if (-f %s/flag) { return 200 '%s'; } proxy_pass %s; proxy_http_version 1.1; } }"

        def run(*words):
            r = subprocess.run([bin, *words], cwd=top, capture_output=True, text=True, timeout=100)
            return r.returncode, " ".join((r.stdout + r.stderr).split())

        with nginx(types.SimpleNamespace(top=top, put=Deployed.put), PROXY, site % (PROXY, top, notice, dev.url)):
            backup = "export", "--output", "backup.ndjson.gz", "--config", "desk/cluster.json"
            first = run(*backup)
            if first[0]:
                raise SetUp("the first export failed: " + first[1])
            open(os.path.join(top, "flag"), "w").close()
            second = run(*backup)
        check = run("import", "--check", "backup.ndjson.gz")
        return second[0] != 0 and check[1].startswith("100 events, whole"), "export gave %r, and import --check then gave %r" % (second, check)


main(body)
