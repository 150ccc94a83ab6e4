"""Behind deploy/nginx.conf, a write that needs the down archive in one partition and is saved in another gets 429, not 503.
A batcher knows `needs_archive` only in a 503, so it sets nobody aside, and all its users wait for Retry-After, at each old event.

Usage: SCRIPT bin/feedshift [control]. Needs nginx, node and npm. The control takes the header Feedshift-Repeats-503 out of the file.
"""

import glob
import json
import os
import re

from apps_lib import node, shipped_proxy, side, typescript
from backup_lib import like
from erasure_lib import Archived
from fs import T0, until
from operator_lib import SetUp, main, say

HISTORY = 700_000
PROGRAM = """
import { Feedshift } from "feedshift-client";
const [url, token, old, first] = process.argv.slice(1);
const statuses = {}, waits = [], all = [];
let failed = 0, sample = "";
const watched = async (url, request) => {
  const answer = await fetch(url, request);
  if (request.body) statuses[answer.status] = (statuses[answer.status] ?? 0) + 1;
  if (answer.status === 429) sample = await answer.clone().text();
  return answer;
};
const batcher = new Feedshift({ gateways: [url], token, fetch: watched }).batcher();
for (let tick = 0, actor = Number(first); tick < 24; tick++) {
  const began = Date.now();
  batcher.add({ ...JSON.parse(old), actor: actor++ }).catch(() => {});
  for (let i = 0; i < 5; i++) {
    all.push(batcher.add({ actor: actor++, id: 1, time: began, type: "checkin", restaurant: 7 }).catch(() => failed++).then(() => waits.push(Date.now() - began)));
  }
  await Promise.all(all);
}
waits.sort((a, b) => a - b);
console.log(JSON.stringify({ failed, median: waits[waits.length / 2], longest: waits.at(-1), statuses, sample }));
process.exit(0);
"""


class Forgetful(Archived):
    def plan(self):
        super().plan()
        self.edit(lambda f: f.update(recent_identities=100000))


def body(bin, control):
    with Forgetful(bin, side("east"), "--partitions", "2", "--shards", "2", "--store", "row", heap=400) as c:
        app, history = typescript(bin, c.top), c.top + "/history.ndjson"
        for first in range(0, 5 * HISTORY, HISTORY):
            with open(history, "w") as f:
                f.writelines(json.dumps(like(1000 + i % 5000, i, T0 + i * 1000, i % 100)) + "\n" for i in range(first, first + HISTORY))
            c.must("import", history)
            if until(lambda: len({os.path.dirname(path) for path in glob.glob(c.archive + "/**/*.times*", recursive=True)}) >= 6, 4):
                break
        os.rename(c.archive, c.archive + ".unmounted")
        old = like(98, 1, T0 + 1000_500)
        if c.call("eg1", "POST", "/v1/events", [old])[0] != 503:
            raise SetUp("an old event does not need the archive")
        for round, has_header in enumerate([False] if control else [False, True, False, True]):
            with shipped_proxy(c, "nginx", lambda text: text if has_header else re.sub(r".*Feedshift-Repeats-503.*", "", text)) as url:
                got = node(app, PROGRAM, url, c.token(), json.dumps(old), str(100_000 * (round + 1)), NODE_EXTRA_CA_CERTS=c.top + "/feedshift-authority.pem")
                say("as shipped:" if has_header else "without the header:", got)
        return not got["failed"] and got["median"] < 500, "fresh events took %(median)d ms at the median, and up to %(longest)d; statuses: %(statuses)s" % got


main(body)
