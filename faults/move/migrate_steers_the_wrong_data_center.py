"""Commands never said which data center they meant, so behind a proxy they acted on the other one and exited with 0.

Usage: SCRIPT bin/feedshift [control]. Needs nginx.
Each case gives the west's URL in a client file. The control run uses the west's own proxy in all of them.
"""

import json
import os

from fs import until
from operator_lib import Deployed, main, say
from proxy_lib import nginx, servers

EIGHT = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
SERVERS = """
upstream east { %(east)s }
upstream west { %(west)s }
upstream either { %(west)s %(backups)s }
server {
  listen 127.0.0.1:%(port)d;
  location / { proxy_pass http://east; }
  location /west/ { proxy_pass http://west/; }
  location /no-query/ { rewrite ^/no-query(.*)$ $1? break; proxy_pass http://east; }
  location /no-header/ { proxy_set_header Feedshift-Dc ""; proxy_pass http://east/; }
}
server { listen 127.0.0.1:%(port)d1; location / { proxy_pass http://either; } }
server { listen 127.0.0.1:%(port)d2; location / { proxy_pass http://west; } }
"""


def proxy(c, port):
    return nginx(c, port, SERVERS % {"east": servers(c, "east"), "west": servers(c, "west"), "backups": servers(c, "east", "backup"), "port": port})


def body(bin, is_control):
    with Deployed(bin, EIGHT, "--partitions", "2", "--shards", "4", "--no-https", heap=300) as c:
        port, client, wrong = c.port // 10 + 1000, os.path.join(c.top, "desk", "client.json"), []
        root = "http://127.0.0.1:%d" % port
        c.must("tokens", "add", "desk", "--scope", "admin", "--client-file", client)
        c.spread()

        def through(url, *command):
            with open(client) as f:
                c.put(client, json.dumps(dict(json.load(f), east_gateways=[root], west_gateways=[root + "2" if is_control else url])))
            r = c.run(*command, "--dc", "west", config=client)
            say("%s through %s: exit code %d, %s" % (command[0], url, r.returncode, r.stderr.strip()[-200:]))
            return r

        def rolls_back(url, must_work, down=()):
            c.must("migrate", "start", "--wait")
            c.stop(*down)
            code = through(url, "migrate", "rollback", "--wait").returncode
            for name in down:
                c.start(name)
            c.await_ready()
            stores = {dc: {s["serving"] for s in c.shards(dc)} for dc in ("east", "west")}
            if stores["east"] != {"row"} or (code == 0 and stores["west"] != {"list"}) or (must_work and code != 0):
                wrong.append("a rollback through %s exited with %d and left %s" % (url, code, stores))

        with proxy(c, port):
            until(lambda: c.run("migrate", "status", config=client).returncode == 0, 20)
            rolls_back(root + "/west/", True)
            rolls_back(root, True)
            rolls_back(root + "/no-header", True)
            rolls_back(root + "/no-query", False)
            rolls_back(root + "1", False, c.names("west", "gateway"))
            c.await_ready()
            if through(root, "export").returncode == 0 and not is_control:
                wrong.append("the east gave the west's export")
            if through(root + "/west", "export").returncode != 0:
                wrong.append("an export through a path failed")
        return not wrong, "; ".join(wrong) or "every command acted on the west, or failed and left the east alone"


main(body)
