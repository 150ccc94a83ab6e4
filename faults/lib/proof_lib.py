"""Helpers for the scripts about verification, relays and rebalancing."""

import collections
import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback

from fs import T0, Cluster, launcher, ndjson, until, verdict

CONTROL = "control" in sys.argv[2:]
BEGAN = time.time()
RIGHT = "Q" * 200
# It has the CRC-32C of fifty Q. So a replay's checksums pass it, as they do a fault in the store's own memory or code.
WRONG = "RRRRQRQRRQRRQRQQQQRQQRQRQQRRRRRRQQQQQQQQQQQQQQQQQQ"


def say(*what):
    print("%6.1f" % (time.time() - BEGAN), *what, flush=True)


def main(body):
    """Runs body(bin), which returns (right, what it saw). Any exception is a failed set-up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        right, saw = body(launcher())
    except Exception as e:
        traceback.print_exc()
        print("SET-UP FAILED: %s" % e, flush=True)
        sys.exit(2)
    verdict(right, saw)


def need(got, why):
    if not got:
        raise RuntimeError(why() if callable(why) else why)
    return got


def shards(c):
    def ask():
        for g in c.names("east", "gateway"):
            status, body, _ = c.get("/v1/admin/migration", g, timeout=3)
            if status == 200:
                return body["shards"]

    return need(until(ask, 20), "no status")


def summary(c):
    counts = collections.Counter(
        "%s live=%s%s%s %s"
        % (s["state"], ",".join(n[5:] for n in s["live"]), " BLOCKED" * bool(s.get("blocked")), " MISMATCH" * bool(s.get("mismatch")), s["detail"][:170])
        for s in shards(c)
    )
    return "; ".join("%d x %s" % (n, k.strip()) for k, n in counts.items())


def command(c, action, **body):
    need(until(lambda: c.call("POST", "/v1/admin/migration/" + action, body)[0] == 202, 30), action + " was not taken")


def reach(c, state, which=None, seconds=120):
    need(
        until(lambda: all(s["state"] == state for s in shards(c) if which is None or s["shard"] in which), seconds),
        lambda: "the shards are not %s: %s" % (state, summary(c)),
    )


def review(author, id=1, text=RIGHT):
    return {"id": id, "actor": author, "time": T0 + id, "type": "review", "restaurant": 7, "rating": 5, "text": text}


def shard_of(c, author):
    status, _, headers = need(until(lambda: (r := c.get("/v1/users/%d/posts" % author))[0] == 200 and r, 20), "no page")
    return int(headers["Feedshift-Shard"])


def texts(c, author, times=40):
    """Reads the author's page, and counts what came."""
    seen = collections.Counter()
    for i in range(times):
        status, body, headers = c.get("/v1/users/%d/posts" % author, c.names("east", "gateway")[i % len(c.names("east", "gateway"))])
        if status != 200:
            seen[status] += 1
        else:
            seen["%s from %s" % ("right" if [e["text"] for e in body["entries"]] == [RIGHT] else "WRONG", headers["Feedshift-Store"])] += 1
    return dict(seen)


def any_wrong(seen):
    return any("WRONG" in str(k) for k in seen)


class Link:
    """One node's links to some others. It can change a text on its way (as DashboardIT's link does), or drop everything."""

    def __init__(self, wrong=WRONG):
        self.wrong = wrong.encode()
        self.garbles, self.is_cut, self.cut_after, self.received = False, False, None, 0

    def to(self, port):
        listener = socket.create_server(("127.0.0.1", 0), backlog=128)
        threading.Thread(target=self.accept, args=(listener, port), daemon=True).start()
        return listener.getsockname()[1]

    def accept(self, listener, port):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for one, other in (near, far), (far, near):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=(one, other, one is far), daemon=True).start()

    def carry(self, source, sink, is_answer):
        has_lost = False
        try:
            while data := source.recv(1 << 16):
                self.received += len(data) * is_answer
                if self.cut_after is not None and self.received > self.cut_after:
                    self.is_cut, self.cut_after = True, None
                if self.is_cut:
                    has_lost = True
                elif has_lost:
                    break
                else:
                    sink.sendall(data.replace(b"Q" * 50, self.wrong) if self.garbles else data)
        except OSError:
            pass
        for s in source, sink:
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        source.close()


class SlowLink(Link):
    is_slow = False

    def carry(self, source, sink, is_answer):
        link = self

        class Paced:
            def __getattr__(self, name):
                return getattr(source, name)

            def recv(self, size):
                data = source.recv(size)
                time.sleep(len(data) / 2e6 * link.is_slow)
                return data

        super().carry(Paced(), sink, is_answer)


RESTAURANT = 0x1122334455667788
FACTS = re.compile(b"(" + re.escape(struct.pack("<q", RESTAURANT)) + b".{12})(.{4}[\x29])", re.S)
# A multiple of CRC-32C's polynomial, so checksums pass it, as they do a fault in memory. It turns five stars into one.
FLIP = 0x105EC76F1 << 5


class Stars(Link):
    def carry(self, source, sink, is_answer):
        link = self

        class Sink:
            shutdown = sink.shutdown

            def sendall(self, data):
                flip = lambda m: m[1] + (int.from_bytes(m[2], "little") ^ FLIP).to_bytes(5, "little")
                sink.sendall(FACTS.sub(flip, data) if link.garbles and is_answer else data)

        super().carry(source, Sink(), is_answer)


class Linked(Cluster):
    """A local cluster, some of whose nodes can be run behind a Link to the east's log nodes."""

    def __init__(self, *args, has_hot_sets=False):
        super().__init__(*args)
        self.procs, self.has_hot_sets = {}, has_hot_sets

    def up(self):
        """A hot set would answer in the place of the copies that most scripts look at."""
        super().up()
        if self.has_hot_sets:
            return
        edit(self, lambda f: [n.update(hot_set_mb=0) for n in f["nodes"] if "gateway" in n["roles"]])
        for name in self.names("east", "gateway"):
            self.kill(name)
            need(self.start(name).returncode == 0, "a gateway did not start")
        self.await_nodes()

    def behind(self, link, *names, only=None):
        self.stop(*names)
        for name in names:
            f = super().file
            for n in f["nodes"]:
                if n["dc"] == "east" and "log" in n["roles"] and only in (None, n["name"]):
                    n["port"] = link.to(n["port"])
            path = os.path.join(self.top, name + ".json")
            with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as out:
                json.dump(f, out)
            with open(os.path.join(self.dir, "logs", name + ".log"), "ab") as log:
                self.procs[name] = subprocess.Popen([self.bin, "node", "--config", path, "--name", name], stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def stop(self, *names):
        for name in names:
            p = self.procs.pop(name, None)
            if p:
                p.kill()
                p.wait()
            else:
                self.kill(name)

    def await_nodes(self, seconds=60):
        def ready():
            status, body, _ = self.get("/v1/admin/nodes")
            return status == 200 and all(n.get("ready") for n in body["nodes"])

        need(until(ready, seconds), "the nodes are not ready")

    def __exit__(self, *_):
        self.stop(*list(self.procs))
        super().__exit__()


ROWS = ["east-row-1", "east-row-2", "east-row-3"]


def with_wrong_row_copies(c, author):
    """Moves every shard, and then has a faulty link give all three row copies a wrong text. `verify` finds that."""
    link = Link()
    c.behind(link, *ROWS)
    c.await_nodes()
    command(c, "start")
    reach(c, "moved")
    need(until(lambda: all(len(s["live"]) == 4 for s in shards(c)), 30), "not all copies are live")
    link.garbles = True
    c.save([review(author)])
    need(until(lambda: list(texts(c, author, 6)) == ["WRONG from row"], 10), "the link changed nothing")
    time.sleep(1)
    link.garbles = False
    shard = shard_of(c, author)
    command(c, "verify", shards=[shard])
    need(until(lambda: shards(c)[shard].get("mismatch"), 30), "no mismatch was found")
    say("mismatch:", shards(c)[shard]["mismatch"][:200])
    return shard


def bulk(c, mib, first_id=10**6):
    """Saves so many MiB of long posts, by many authors."""
    for n in range(mib // 2):
        ids = range(first_id + n * 70, first_id + n * 70 + 70)
        c.save([review(1000 + i % 997, i, os.urandom(15000).hex()) for i in ids])


def must(c, *args, **more):
    r = c.run(*args, **more)
    return need(r.returncode == 0 and r, "%s gave %d: %s" % (" ".join(args), r.returncode, (r.stdout + r.stderr)[-600:]))


def edit(c, change):
    path = os.path.join(c.dir, "cluster.json")
    with open(path) as f:
        content = json.load(f)
    change(content)
    with open(os.open(path + ".edit", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as f:
        json.dump(content, f)
    os.rename(path + ".edit", path)


def statuses(c, users=64, gateway="east-gateway-1"):
    return dict(collections.Counter(c.get("/v1/users/%d/posts?limit=1" % (1000 + u), gateway)[0] for u in range(users)))


class Deployed(Linked):
    """A cluster that `deploy` plans on loopback. `east` has each node's roles; the west is small."""

    def __init__(self, bin, east, *flags):
        super().__init__(bin, *flags)
        self.east = east

    def up(self):
        os.makedirs(os.path.join(self.dir, "logs"))
        hosts, seen = os.path.join(self.top, "hosts"), collections.Counter()
        with open(hosts, "w") as f:
            for dc, plan in ("east", self.east), ("west", ["gateway,list"] + ["log,control,row"] * 3):
                for roles in plan:
                    kind = dc + "-" + roles.split()[0].split(",")[0]
                    seen[kind] += 1
                    f.write("%s-%d %s 1 %s host=127.0.0.1 memory=1\n" % (kind, seen[kind], dc, roles))
        subprocess.run(
            [
                self.bin,
                "deploy",
                hosts,
                "--out",
                os.path.join(self.dir, "cluster.json"),
                "--no-tls",
                "--cut-ms",
                "100",
                "--data-dir",
                os.path.join(self.dir, "data"),
                *self.flags,
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        held = []

        def free_port():
            while True:
                try:
                    held.append(socket.create_server(("127.0.0.1", random.randrange(24000, 32000))))
                    return held[-1].getsockname()[1]
                except OSError:
                    pass

        def shrink(f):
            for n in f["nodes"]:
                n["port"], n["heap_mb"] = free_port(), 440 if "list" in n["roles"] else 220
                if "url" in n:
                    n["url"] = "http://127.0.0.1:%d" % free_port()
                if {"log", "row"} & set(n["roles"]):
                    n["cache_mb"] = 48

        edit(self, shrink)
        for s in held:
            s.close()
        for n in self.file["nodes"]:
            self.start(n["name"], "--new-cluster")
        self.await_nodes(150)
        need(until(lambda: self.get("/readyz")[0] == 200, 60), "the gateway is not ready")

    @property
    def file(self):
        with open(os.path.join(self.dir, "cluster.json.tokens")) as f:
            return dict(super().file, **json.load(f))

    def start(self, name, *flags):
        with open(os.path.join(self.dir, "logs", name + ".log"), "ab") as log:
            self.procs[name] = subprocess.Popen(
                [self.bin, "node", "--config", os.path.join(self.dir, "cluster.json"), "--name", name, *flags], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def run(self, *args, timeout=120):
        return subprocess.run([self.bin, *args, "--config", os.path.join(self.dir, "cluster.json")], capture_output=True, text=True, timeout=timeout)

    def __exit__(self, *_):
        self.stop(*list(self.procs))
        shutil.rmtree(self.top, ignore_errors=True)


@contextlib.contextmanager
def with_spare_copies(bin, link, name):
    """Gives a cluster with no hot set, whose two list nodes each hold both shards. The named one runs behind the link."""
    with Deployed(bin, ["gateway", "list", "list"] + ["log,control,row"] * 3, "--shards", "2", "--content-shards", "0", "--partitions", "1") as c:
        edit(c, lambda f: [n.update(hot_set_mb=0) for n in f["nodes"] if "gateway" in n["roles"]])
        c.stop("east-gateway-1")
        c.start("east-gateway-1")
        c.behind(link, name)
        c.await_nodes()
        need(until(lambda: all(len(s["live"]) == 2 for s in shards(c)), 60), lambda: "no spare copies: " + summary(c))
        yield c


def load(c, count, event):
    """Saves event(0) ... event(count - 1), 10,000 at a time."""
    for start in range(0, count, 10000):
        lines = ndjson(map(event, range(start, min(count, start + 10000))))
        need(until(lambda: c.post(lines, timeout=30)[0] == 200, 90), "could not save")


def fullness(c):
    return round(100 * c.get("/v1/admin/migration")[1]["list_store"]["fullness"])
