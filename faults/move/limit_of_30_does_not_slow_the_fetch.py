"""Promise: `migrate limit 30` holds a backfill to 30% of its pace. The runbook and the known issues offer it against slow pages and writes.

Trigger: there are requests, the log and row nodes have machines of their own (here: addresses), and the limit is 30. The log then sends the history
as fast as with no limit, and that fetch is the stage which slows writes.
Control: the limit is 7, which is under the throttle's own pace.
"""

import http.client
import json
import shutil
import subprocess
import tempfile
import threading
import time

from fs import checkin, launcher, ndjson, until, verdict
from move_lib import CONTROL, broken, main, say, text

LIMIT = 7 if CONTROL else 30
POSTS, TEXT_BYTES = 8000, 30000
HOSTS = """
e-log-1 east 1 log,control host=127.0.1.1
e-log-2 east 1 log,control host=127.0.1.2
e-log-3 east 1 log,control host=127.0.1.3
e-row-1 east 4 row host=127.0.1.4
e-row-2 east 4 row host=127.0.1.5
e-row-3 east 4 row host=127.0.1.6
e-list east 2 list host=127.0.1.7
e-gateway east 1 gateway host=127.0.1.8
w-1 west 1 log,control,row,gateway host=127.0.2.1
w-2 west 1 log,control,row host=127.0.2.2
w-3 west 1 log,control,row host=127.0.2.3
w-list west 2 list host=127.0.2.4
"""


class Deployed:
    """A cluster from `deploy`, in which each node has an address of its own."""

    def __enter__(self):
        self.dir, self.nodes = tempfile.mkdtemp(prefix="limit-"), []
        with open(self.dir + "/hosts", "w") as hosts:
            hosts.write(HOSTS)
        deploy = ["deploy", "hosts", "--out", "cluster.json", "--no-tls", "--data-dir", self.dir + "/data"]
        subprocess.run([launcher(), *deploy], cwd=self.dir, check=True, stdout=subprocess.DEVNULL)
        with open(self.dir + "/cluster.json") as file, open(self.dir + "/cluster.json.tokens") as tokens:
            cluster, self.token = json.load(file), json.load(tokens)["admin_token"]
        for at, node in enumerate(cluster["nodes"]):
            node["port"] += at
            node["heap_mb"] = 2400 if "list" in node["roles"] else 420
            node.update({size: 64 for size in ("cache_mb", "hot_set_mb") if node.get(size)})
            if node["name"] == "w-1":
                node["url"] = node["url"].replace(":8400", ":8401")
        with open(self.dir + "/cluster.json", "w") as file:
            json.dump(cluster, file)
        for node in cluster["nodes"]:
            with open("%s/%s.log" % (self.dir, node["name"]), "w") as log:
                words = [launcher(), "node", "--config", "cluster.json", "--name", node["name"], "--new-cluster"]
                self.nodes.append(subprocess.Popen(words, cwd=self.dir, stdout=log, stderr=log))
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()
            node.wait()
        shutil.rmtree(self.dir)

    def call(self, path, body=None, kind="application/json"):
        """The east's answer, or None if it was no success."""
        link = http.client.HTTPConnection("127.0.1.8", 8400, timeout=15)
        try:
            link.request("POST" if body else "GET", path, body, {"Authorization": "Bearer " + self.token, "Content-Type": kind})
            answer = link.getresponse()
            return json.loads(answer.read()) if answer.status // 100 == 2 else None
        except OSError:
            return None
        finally:
            link.close()

    def must(self, path, body=None, kind="application/json"):
        return until(lambda: self.call(path, body, kind), 120) or broken("no answer to " + path)

    def command(self, verb, **body):
        self.must("/v1/admin/migration/" + verb, json.dumps(body).encode())

    def status(self):
        return self.must("/v1/admin/migration")

    def all_are(self, state):
        return all(shard["state"] == state for shard in self.status()["shards"])

    def log_bytes(self):
        return sum(node["network_bytes"] for node in self.must("/v1/admin/nodes")["nodes"] if "log" in node["roles"])


def traffic(c, stop):
    for id in range(10**9, 10**9 + 10**5):
        c.call("/v1/events", ndjson([checkin(999, id % 10**6 + 10**6, 999)]), "application/x-ndjson")
        c.call("/v1/restaurants/999/feed?limit=5")
        if stop.wait(0.03):
            return


def backfill(c, percent):
    """Returns the MB a second at which the log sent the middle three fifths of a backfill's bytes."""
    c.command("limit", percent=percent)
    time.sleep(2.5)
    seen, began = [(time.time(), c.log_bytes())], time.time()
    c.command("start", cutover=False)
    time.sleep(0.3)
    pace = c.status()["pace"]
    if abs(pace - percent / 100) > 0.005:
        broken("the status gives the pace as %s under a limit of %d" % (pace, percent))
    while not c.all_are("ready"):
        if time.time() > began + 150:
            broken("the backfill did not end")
        seen.append((time.time(), c.log_bytes()))
        time.sleep(0.1)
    sent = seen[-1][1] - seen[0][1]
    if sent < POSTS * TEXT_BYTES / 2:
        broken("the log has sent only %d bytes" % sent)
    (t0, b0), (t1, b1) = (next(point for point in seen if point[1] - seen[0][1] >= share * sent) for share in (0.2, 0.8))
    rate = (b1 - b0) / max(t1 - t0, 0.01) / 1e6
    say("limit %d: the log sent %d MB at %.0f MB/s, and all were ready after %.1f s" % (percent, sent / 1e6, rate, time.time() - began))
    c.command("rollback")
    until(lambda: c.all_are("idle"), 60) or broken("the rollback did not end")
    return rate


def run():
    stop = threading.Event()
    with Deployed() as c:
        for at in range(1, POSTS, 50):
            posts = [checkin(1 + i % 200, i, i % 50, text=text(TEXT_BYTES)) for i in range(at, at + 50)]
            c.must("/v1/events", ndjson(posts), "application/x-ndjson")
        threading.Thread(target=traffic, args=(c, stop), daemon=True).start()
        # A list store that grows quickly would lift the limit.
        until(lambda: c.must("/v1/admin/plan").get("list_seconds_to_full", 1e9) > 600, 90, 1) or broken("the list store keeps growing")
        backfill(c, 100)  # has the code compiled
        free, limited = backfill(c, 100), backfill(c, LIMIT)
        stop.set()
    verdict(
        limited < 0.45 * free,
        "the log sent %.0f MB/s with no limit, and %.0f MB/s (%.0f%% of that) under `limit %d`" % (free, limited, 100 * limited / free, LIMIT),
    )


main(run)
