"""A worker that only writes through a batcher goes to its fallbacks after one try of each silent gateway.

Usage: SCRIPT bin/feedshift [control]. Needs node and npm. All of the east's processes are frozen. Both clients have their default settings,
and save three events, one after another. Two gateways may cost the first one 20 s. In the control, each client also begins four reads a second.
"""

import json
import os
import signal
import subprocess

from apps_lib import node, running, typescript
from clients_lib import CONTROL, java, main, urls, warm
from paths import FIXTURES

WORKER = os.path.join(FIXTURES, "apps_Worker.java")
PROGRAM = """
import { Feedshift } from "feedshift-client";
const [near, far, token, control] = process.argv.slice(1), start = Date.now();
const watched = (url, request) => (control || console.log(`${((Date.now() - start) / 1000).toFixed(1)} s: ${url}`), fetch(url, request));
const feedshift = new Feedshift({ gateways: near.split(","), fallbacks: far.split(","), token, fetch: watched });
if (control) {
  setInterval(() => feedshift.session().rating(7), 250);
}
const batcher = feedshift.batcher(), seconds = [];
for (let id = 0; id < 3; id++) {
  const began = Date.now();
  await batcher.add({ actor: 5, id, time: began, type: "checkin", restaurant: 7 });
  seconds.push((Date.now() - began) / 1000);
  await new Promise((resolve) => setTimeout(resolve, 100));
}
console.log(JSON.stringify(seconds));
process.exit(0);
"""


def body(c):
    app, east = typescript(c.bin, c.top), c.names("east")
    warm(c)
    args = urls(c, "east"), urls(c, "west"), c.file["app_token"], "control" if CONTROL else ""
    print("the east's gateways are", args[0], flush=True)
    try:
        for name in east:
            os.kill(c.node(name)["pid"], signal.SIGSTOP)
        with running([*java(c.bin, WORKER), *args], stdout=subprocess.PIPE, text=True) as worker:
            in_node = node(app, PROGRAM, *args, timeout=200)
            in_java = json.loads(worker.communicate(timeout=100)[0])
    finally:
        c.kill(*east)
    return max(in_node + in_java) < 26, "three writes in a row took %s s in TypeScript, and %s s in Java" % (in_node, in_java)


main(body)
