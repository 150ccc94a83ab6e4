"""While the archive is down, a batcher goes on saving fresh events beside one user's old event.

Usage: SCRIPT bin/feedshift [control]. Needs node and npm. Twenty users a second check in through one batcher with its default settings.
After 3 s, a phone that was offline sends one old like. The control has the same outage, and no old like.
"""

import glob
import json
import os

from apps_lib import node, typescript
from backup_lib import CONTROL, edit_cluster_file, like, must, restart_logs, set_up
from clients_lib import urls
from fs import T0, Cluster, launcher, until, verdict

HISTORY = 700_000
PROGRAM = """
import { Feedshift } from "feedshift-client";
const [near, token, old] = process.argv.slice(1);
const feedshift = new Feedshift({ gateways: near.split(","), token }), batcher = feedshift.batcher();
const got = { failed: 0, longest: 0, longestAlone: 0, why: "" }, all = [];
const fresh = (actor) => ({ actor, id: 1, time: Date.now(), type: "checkin", restaurant: 7 });
for (let tick = 0; tick < 40; tick++) {
  const began = Date.now(), timed = (name) => () => (got[name] = Math.max(got[name], (Date.now() - began) / 1000));
  if (tick === 12 && old) {
    batcher.add(JSON.parse(old)).catch(() => {});
  }
  for (let i = 0; i < 5; i++) {
    all.push(batcher.add(fresh(100_000 + 5 * tick + i)).catch((error) => (got.failed++, (got.why = error.message))).then(timed("longest")));
  }
  all.push(feedshift.session().save(fresh(200_000 + tick)).then(timed("longestAlone")));
  await new Promise((resolve) => setTimeout(resolve, 250));
}
await Promise.all(all);
console.log(JSON.stringify(got));
"""

with set_up(), Cluster(launcher(), "--memory-gb", "4.5", "--partitions", "1") as c:
    app, folder, history = typescript(c.bin, c.top), c.top + "/archive", c.top + "/history.ndjson"
    os.mkdir(folder)
    edit_cluster_file(c, recent_identities=100000, archive={"east": {"local_mb": 16, "folder": folder}})
    restart_logs(c, "east")
    for first in range(0, 3 * HISTORY, HISTORY):
        with open(history, "w") as f:
            f.writelines(json.dumps(like(1000 + i % 5000, i, T0 + i * 1000, i % 100)) + "\n" for i in range(first, first + HISTORY))
        must(c.run("import", history, timeout=280))
        if until(lambda: len({os.path.dirname(path) for path in glob.glob(folder + "/**/*.times*", recursive=True)}) >= 3, 10):
            break
    os.rename(folder, folder + ".unmounted")
    if c.post([like(98, 1, T0 + 1000_500)])[0] != 503:
        raise RuntimeError("an old event does not need the archive")
    got = node(app, PROGRAM, urls(c, "east"), c.file["app_token"], "" if CONTROL else json.dumps(like(99, 1, T0 + 1000_500)))
    saw = "%(failed)d of 200 fresh events failed, and the slowest took %(longest).1f s; outside the batcher it took %(longestAlone).1f s. %(why)s" % got
    verdict(not got["failed"] and got["longest"] < 20, saw)
