"""When a gateway fails, the clients "open a watcher again by themselves", also behind the shipped nginx file. The promises hold for frozen nodes.

Trigger: deploy/nginx.conf stands before two gateways without HTTPS, changed as its first lines say. Forty watchers are open, and one gateway freezes.
The post is then liked.
Right: every watcher shows the like within 100 s, and none throws.
Needs nginx and node. In the control, the gateway is killed.
"""

import re
import signal

from apps_lib import FLAGS, shipped, side
from fs import T0
from operator_lib import Deployed, SetUp, main
from programs_lib import Program
from proxy_lib import nginx

TYPESCRIPT = """
import { Feedshift } from "feedshift-client";
const [url, token] = process.argv.slice(1), client = new Feedshift({ gateways: [url], token });
const open = [], got = { shown: 0, threw: 0, silent: 40 }, report = () => (console.log(JSON.stringify(got)), process.exit());
for (let i = 0; i < 40; i++) {
  const watch = client.session().watchCounters({ posts: [{ author: 1, id: 1 }] });
  await watch.next();
  open.push(watch);
  // Each watcher stays open after it has shown the like.
  (async () => { while (!(await watch.next()).value.posts["1:1"].likes); })()
    .then(() => got.shown++, () => got.threw++)
    .then(() => --got.silent || report());
}
console.log(0);
setTimeout(report, 100_000);
"""


def body(bin, control):
    with Deployed(bin, side("east"), *FLAGS, "--no-https", heap=300) as c:
        port = c.port + 3000
        with open(shipped(bin, "deploy/nginx.conf")) as f:
            text = re.sub(r"(?m)^ *(proxy_)?ssl_.*$", "", f.read()).replace("https://", "http://").replace("listen 8400 ssl", "listen 127.0.0.1:%d" % port)
        for number in 1, 2:
            text = text.replace("10.1.0.%d:8400" % number, c.node("eg%d" % number)["url"].split("//")[1])
        with nginx(c, port, text), Program("typescript", bin, c.top, TYPESCRIPT, "http://127.0.0.1:%d" % port, c.token()) as app:
            app.hear()
            if control:
                c.stop("eg1")
            else:
                c.procs["eg1"].send_signal(signal.SIGSTOP)
            c.save([{"id": 1, "actor": 2, "time": T0, "type": "like", "post": {"author": 1, "id": 1}}], "eg2")
            got = app.hear()
            if c.get("eg2", "/v1/users/1/posts/1/counters")[1] != {"likes": 1, "unlikes": 0}:
                raise SetUp("the other gateway does not serve")
        return got["shown"] == 40, "of 40 watchers, %(shown)d showed the like, %(threw)d threw and %(silent)d were still silent" % got


main(body)
