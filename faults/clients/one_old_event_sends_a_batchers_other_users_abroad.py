"""The east's archive is down, and all its gateways are ready and take fresh writes. A batcher with `fallbacks` meets one user's old like.
It should set that user aside and go on with the others. Instead it sends the whole request, with everyone's fresh posts, to the west.
Those authors then miss their own acknowledged posts in their home feeds, which the same client reads in the east.

Usage: SCRIPT bin/feedshift [control|silent]. Needs node and npm. The control has the same outage and old likes, and no fallbacks.
With `silent`, the west's gateways are frozen, and each old like holds all users' fresh events for 10 s per fallback.
"""

import glob
import json
import os
import signal
import sys

from apps_lib import node, typescript
from backup_lib import CONTROL, edit_cluster_file, like, must, restart_logs, set_up
from clients_lib import urls
from fs import T0, Cluster, launcher, until, verdict

SILENT = "silent" in sys.argv[2:]
HISTORY = 700_000
PROGRAM = """
import { Feedshift } from "feedshift-client";
const [near, far, token, old, rounds] = process.argv.slice(1);
const got = { posts: 0, missed: 0, longest: 0, abroad: 0, readsAbroad: 0 };
const watched = async (url, request) => {
  const answer = await fetch(url, request);
  if (answer.headers.get("Feedshift-Dc") === "west") {
    got.abroad += request.body ? Buffer.from(request.body).toString().split('"checkin"').length - 1 : 0;
    got.readsAbroad += request.body ? 0 : 1;
  }
  return answer;
};
const feedshift = new Feedshift({ gateways: near.split(","), fallbacks: far ? far.split(",") : [], token, fetch: watched }), batcher = feedshift.batcher();
for (let round = 0; round < Number(rounds); round++) {
  const began = Date.now();
  batcher.add({ ...JSON.parse(old), actor: 50_000 + round }).catch(() => {});
  await Promise.all([0, 1, 2, 3, 4].map(async (i) => {
    const actor = 100_000 + 5 * round + i;
    await batcher.add({ actor, id: 1, time: Date.now(), type: "checkin", restaurant: 7 });
    got.longest = Math.max(got.longest, (Date.now() - began) / 1000);
    const page = await feedshift.session({ viewer: actor }).homeFeed(actor).page();
    got.posts++;
    got.missed += page.entries.length === 1 ? 0 : 1;
  }));
  await new Promise((resolve) => setTimeout(resolve, 250));
}
console.log(JSON.stringify(got));
process.exit(0);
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
    frozen = [c.node(name)["pid"] for name in c.names("west", "gateway") if SILENT]
    for pid in frozen:
        os.kill(pid, signal.SIGSTOP)
    try:
        far = "" if CONTROL else urls(c, "west")
        got = node(app, PROGRAM, urls(c, "east"), far, c.file["app_token"], json.dumps(like(99, 1, T0 + 1000_500)), "3" if SILENT else "20")
    finally:
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
    got["ready"] = [c.get("/readyz", name)[0] for name in c.names("east", "gateway")]
    saw = "%(missed)d of %(posts)d authors missed their own saved post; %(abroad)d fresh posts and %(readsAbroad)d reads went to the west; "
    verdict(not got["missed"] and got["longest"] < 10, (saw + "the slowest post took %(longest).1f s; the east's /readyz: %(ready)s") % got)
