"""One data center on loopback addresses, with chosen heaps, for the scripts about moves."""

import collections
import http.client
import re
import threading
import time

from fs import until
from operator_lib import Deployed, SetUp


class Side(Deployed):
    """Three log nodes c1.., a gateway g1, list nodes l1.. and row nodes r1... With one_machine they share an address."""

    def __init__(self, bin, lists=2, rows=3, flags=("--shards", "4"), one_machine=False, heaps=None, cache=48, cores=1, hot=32, more=()):
        lines = ["c%d east %d log,control" % (i, cores) for i in (1, 2, 3)] + ["g1 east %d gateway" % cores]
        lines += ["l%d east %d list" % (i + 1, cores) for i in range(lists)] + ["r%d east %d row" % (i + 1, cores) for i in range(rows)]
        flags = tuple(flags) + (() if "--partitions" in flags else ("--partitions", "2")) + (() if lists else ("--store", "row"))
        super().__init__(bin, lines + list(more), "--no-tls", *flags)
        self.one_machine, self.cache, self.hot = one_machine, cache, hot
        self.heaps = dict({"log": 256, "gateway": 256, "list": 400, "row": 200}, **(heaps or {}))

    def new_host(self):
        return self.net + "1" if self.one_machine else super().new_host()

    def shrink(self):
        def change(f):
            for n in f["nodes"]:
                role = next(r for r in ("list", "row", "log", "gateway") if r in n["roles"])
                n["heap_mb"] = self.heaps.get(n["name"], self.heaps[role])
                if role in ("row", "log"):
                    n["cache_mb"] = self.cache
                if role == "gateway":
                    n["hot_set_mb"] = self.hot

        self.edit(change)

    def post(self, lines, conn=None):
        c = conn or self.connect("g1", 20)
        try:
            c.request("POST", "/v1/events", "\n".join(lines).encode(), {"Authorization": "Bearer " + self.token(), "Content-Type": "application/x-ndjson"})
            r = c.getresponse()
            return r.status, r.read().decode(errors="replace")[:300]
        except (OSError, http.client.HTTPException) as e:
            c.close()
            return 0, repr(e)
        finally:
            if not conn:
                c.close()

    def load(self, lines, writers=3, per=5000, seconds=120):
        """Saves the events, which are JSON texts. It repeats what gets 429 or 503."""
        lines, lock, failures = iter(lines), threading.Lock(), []

        def writer():
            while not failures:
                with lock:
                    batch = [line for _, line in zip(range(per), lines)]
                if not batch:
                    return
                end = time.time() + seconds
                while (got := self.post(batch))[0] != 200:
                    if got[0] not in (0, 429, 503) or time.time() > end:
                        return failures.append(got)
                    time.sleep(0.2)

        threads = [threading.Thread(target=writer) for _ in range(writers)]
        [t.start() for t in threads]
        [t.join() for t in threads]
        if failures:
            raise SetUp("could not save: %r" % (failures[0],))

    def status(self):
        got = until(lambda: (r := self.get("g1", "/v1/admin/migration"))[0] == 200 and r[1], 30)
        if not got:
            raise SetUp("no status")
        return got

    def command(self, action, **body):
        if not until(lambda: self.call("g1", "POST", "/v1/admin/migration/" + action, body)[0] == 202, 30):
            raise SetUp("%s was not taken: %r" % (action, self.call("g1", "POST", "/v1/admin/migration/" + action, body)[:2]))

    def all(self, test, seconds):
        return until(lambda: all(map(test, self.status()["shards"])), seconds)

    def reaches(self, state, seconds=90):
        return self.all(lambda s: s["state"] == state, seconds)

    def must_reach(self, state, seconds=90):
        if not self.reaches(state, seconds):
            raise SetUp("the shards are not %s: %s" % (state, self.summary()))

    def summary(self):
        def of(shards):
            alike = collections.defaultdict(list)
            for s in shards:
                text = "%s/%s e%d p=%.2f live=%s" % (s["state"], s["goal"], s["epoch"], s["progress"], ",".join(s["live"]))
                text += " unv=" + ",".join(s["unverified"]) if s.get("unverified") else ""
                text += "".join(" " + k.upper() for k in ("paused", "blocked", "verifying", "relocating") if s.get(k))
                alike[(text + " " + s["detail"] + (" MISMATCH " + s["mismatch"] if s["mismatch"] else "")).strip()].append(s["shard"])
            return "; ".join("%s %s" % (which, text) for text, which in alike.items())

        status = self.status()
        return of(status["shards"]) + (" || source: " + of(status["reshard"]["source_shards"]) if "reshard" in status else "")

    def warnings(self, name):
        return [line for line in self.log(name).splitlines() if re.search(r"WARN|ERROR|Exception|Error\b", line)]
