"""`import` waits out a gateway's restart behind a proxy, whatever body the proxy gives its 502.

Usage: SCRIPT bin/feedshift [control]. Needs nginx. Its page for 502 is JSON, as is usual before an API. In the control it is nginx's own HTML.
"""

import json
import shutil
import subprocess
import time
import types

from apps_lib import Dev, folder, running
from fs import checkin, until
from operator_lib import Deployed, SetUp, main
from proxy_lib import nginx

PROXY, EVENTS = 7002, 150_000
JSON_PAGE = """error_page 502 @down; location @down { default_type application/json; return 502 '{"message": "bad gateway"}'; }"""


def body(bin, control):
    with folder() as top, Dev(bin, top, "--dir", top + "/dev") as dev:
        shutil.copytree(top + "/dev", top + "/desk", ignore=shutil.ignore_patterns("dev-data"))
        with open(top + "/dev/cluster.json") as f:
            Deployed.put(top + "/desk/cluster.json", json.dumps(dict(json.load(f), east_gateways=["http://127.0.0.1:%d" % PROXY])))
        Deployed.put(top + "/events.ndjson", "".join(json.dumps(checkin(actor, 1)) + "\n" for actor in range(EVENTS)))
        site = "server { listen 127.0.0.1:%d; client_max_body_size 8m; %s location / { proxy_pass %s; proxy_http_version 1.1; } }"
        with (
            nginx(types.SimpleNamespace(top=top, put=Deployed.put), PROXY, site % (PROXY, "" if control else JSON_PAGE, dev.url)),
            running(
                [bin, "import", "events.ndjson", "--config", "desk/cluster.json"], cwd=top, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ) as load,
        ):
            if not until(lambda: dev.get("/v1/restaurants/7/counters")[1].get("checkins"), 30, 0.05) or load.poll() is not None:
                raise SetUp("the import is not under way")
            dev.stop()
            time.sleep(1)
            dev.start()
            last = load.communicate(timeout=150)[0].strip().split("\n")[-1]
            return load.returncode == 0, "import exits with %d: %s" % (load.returncode, last)


main(body)
