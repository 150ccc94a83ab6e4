"""Small deployed clusters for the scripts about second moves. Gateways keep their default hot sets unless a script says otherwise."""

import collections
import json
import os
import queue
import shutil
import signal
import socket
import threading
import time

from fs import T0, checkin, until
from operator_lib import Deployed, Proxy, SetUp, say
from proof_lib import RIGHT, WRONG

CORE = ["e1", "e2", "e3"]
SOURCE = ["r1", "r2", "r3"]
TARGET = ["t1", "t2", "t3"]


def need(condition, why):
    if not condition:
        raise SetUp(why() if callable(why) else why)
    return condition


def said(result):
    return "exit %d: %s" % (result.returncode, " ".join((result.stdout + result.stderr).split())[-400:])


class Moving(Deployed):
    """A cluster that starts on the row store. Nodes whose names begin with w are in the west."""

    def __init__(self, bin, lines, shards=2, *flags, **options):
        super().__init__(bin, lines, "--store", "row", "--no-tls", "--partitions", "2", "--shards", str(shards), "--content-shards", "0", *flags, **options)

    def list_hosts(self, names):
        self.put(self.hosts_file, "".join("%s %s 1 row host=%s memory=1\n" % (n, "west" if n[0] == "w" else "east", self.new_host()) for n in names))
        return self.hosts_file

    def reshard(self, names, shards, content_shards=0):
        """Steps 1 and 2 of docs/migrating.md."""
        self.must("reshard", "--shards", str(shards), "--content-shards", str(content_shards), "--hosts", self.list_hosts(names))
        self.shrink()
        self.spread()
        for name in names:
            self.start(name)
        self.await_ready(list(names))
        for dc in {self.node(name)["dc"] for name in names}:
            need(until(lambda: self.status(dc).get("reshard", {}).get("target") == len(self.file["reshards"]), 40), "the move was not opened")

    def status(self, dc="east"):
        ask = lambda: next((b for s, b, _ in (self.get(g, "/v1/admin/migration") for g in self.names(dc, "gateway")) if s == 200), None)
        return need(until(ask, 20), "no status in the " + dc)

    def command(self, action, dc="east", **body):
        taken = lambda: any(self.call(g, "POST", "/v1/admin/migration/" + action, body)[0] == 202 for g in self.names(dc, "gateway"))
        need(until(taken, 20), action + " was not taken")

    def reaches(self, state, seconds=60, dc="east"):
        return until(lambda: all(s["state"] == state for s in self.status(dc)["shards"]), seconds)

    def must_reach(self, state, seconds=60, dc="east"):
        need(self.reaches(state, seconds, dc), lambda: "the shards are not %s: %s" % (state, self.summary(dc)))

    def summary(self, dc="east"):
        def of(shards):
            alike = collections.Counter("%s e%d live=%s %s" % (s["state"], s["epoch"], ",".join(s["live"]), s["detail"][:150]) for s in shards)
            return "; ".join("%d x %s" % (count, text.strip()) for text, count in alike.items())

        status = self.status(dc)
        return of(status["shards"]) + (" || source: " + of(status["reshard"]["source_shards"]) if "reshard" in status else "")

    def wipe(self, *names):
        self.stop(*names)
        for name in names:
            shutil.rmtree(self.node(name)["data_dir"])


class Link(Proxy):
    """The way of some store nodes to one log node. It can change a text in a way that checksums pass, as in proof_lib.py, and delay answers."""

    def __init__(self, at, to, way):
        self.way = way
        super().__init__(at, to)

    def pump(self, source, sink):
        waiting = queue.Queue()
        threading.Thread(target=self.deliver, args=(waiting, sink), daemon=True).start()
        try:
            is_answer = source.getpeername() == self.to
            while data := source.recv(65536):
                waiting.put((time.time() + self.way.delay * is_answer, data.replace(b"Q" * 50, WRONG.encode()) if self.way.garbles else data))
        except OSError:
            pass
        waiting.put(None)

    @staticmethod
    def deliver(waiting, sink):
        try:
            for due, data in iter(waiting.get, None):
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


class Way:
    def __init__(self, *nodes):
        self.nodes, self.garbles, self.delay = nodes, False, 0


class Linked(Moving):
    """A lone data center in which the nodes of each Way reach the log and control through Links. Its gateway g1 has no hot set."""

    def __init__(self, bin, ways, shards=2):
        lines = ["%s east 1 log,control" % name for name in CORE] + ["%s east 1 row" % name for name in SOURCE] + ["g1 east 1 gateway"]
        super().__init__(bin, lines, shards)
        self.ways = ways

    def plan(self):
        super().plan()
        self.edit(lambda f: [n.update(hot_set_mb=0) for n in f["nodes"] if "gateway" in n["roles"]])
        for step, way in enumerate(self.ways, 1):
            for node in map(self.node, CORE):
                Link((node["host"], node["port"] + step), (node["host"], node["port"]), way)

    def spread(self, names=None, text=None):
        for name in names or self.names():
            file = self.file
            step = next((step for step, way in enumerate(self.ways, 1) if name in way.nodes), 0)
            for node in file["nodes"]:
                node["port"] += step * (node["name"] in CORE)
            super().spread([name], json.dumps(file))

    def text_of(self, author):
        """ "right" or "WRONG" for the author's one review, or else the status."""
        status, page, _ = self.get("g1", "/v1/users/%d/posts" % author)
        return status if status != 200 else "right" if [entry["text"] for entry in page["entries"]] == [RIGHT] else "WRONG"


def newest_disks_return(bin, drains, events_per_old_write):
    """The west runs on old disks in a partition, stops when the link returns, and gets its newest log and control disks back.

    Its row nodes keep running, as the runbook allows. The newest history has three events in each write. Both histories end at a cut
    with the same number. Gives (right, what it saw).
    """
    core, rows = ["w1", "w2", "w3"], ["w4", "w5", "w6", "w7"]
    lines = ["%s east 1 log,control,gateway,row" % n for n in CORE] + ["%s west 1 log,control,gateway" % n for n in core] + ["%s west 1 row" % n for n in rows]
    with Moving(bin, lines, 1) as c:
        folder = lambda name: c.node(name)["data_dir"]
        cut = lambda: c.status("west")["visible_cut"]

        def posts(gateway):
            status, page, _ = c.get(gateway, "/v1/users/1/posts?limit=200")
            return tuple(sorted(int(entry["id"]) for entry in page["entries"])) if status == 200 else status

        def write(ids):
            before = cut()
            c.save([checkin(1, id) for id in ids], "w1")
            need(until(lambda: cut() > before, 20, 0.05), "no cut")

        def start(names):
            for name in names:
                c.start(name)

        def settle():
            need(until(lambda: all(len(s["live"]) == 3 and not s["verifying"] for s in c.status("west")["shards"]), 60), "the west's copies are not live")

        settle()
        write([1])
        if drains:
            c.must("nodes", "drain", c.status("west")["shards"][0]["rows"][0])
            c.spread()
        need(until(lambda: posts("e1") == (1,), 20), "the east does not show the first post")
        for name in core:
            c.procs[name].send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for name in core:
            shutil.copytree(folder(name), folder(name) + ".old")
        for name in core:
            c.procs[name].send_signal(signal.SIGCONT)
        c.save([{"id": 2, "actor": 1, "time": T0 + 2, "type": "delete", "post": {"author": 1, "id": 1}}], "w1")
        for first in range(10, 40, 3):
            write(range(first, first + 3))
        due = tuple(range(10, 40))
        need(until(lambda: posts("e1") == due == posts("w1"), 20), "the newest history is not shown")
        time.sleep(1)
        last = cut()

        # The frozen east stands for a cut link.
        for name in CORE:
            c.procs[name].send_signal(signal.SIGSTOP)
        c.stop(*core)
        c.wipe(*rows)
        for name in core:
            os.rename(folder(name), folder(name) + ".newest")
            os.rename(folder(name) + ".old", folder(name))
        start(core + rows)
        need(until(lambda: c.run("vouch", "--dc", "west").returncode == 0, 90), "vouch fails")
        need(until(lambda: posts("w1") == (1,), 60), "the west does not serve from its old disks")
        settle()
        first = 100
        while cut() < last:
            write(range(first, first + events_per_old_write))
            first += events_per_old_write
        time.sleep(1)
        need(cut() == last and first > 100, "the two histories do not end at one cut")
        for name in CORE:
            c.procs[name].send_signal(signal.SIGCONT)
        need(until(lambda: "has stopped" in str(c.get("w1", "/v1/users/1/posts")[1]), 60), "the west does not stop")
        say("the west has stopped at cut", last)

        c.stop(*core)
        for name in core:
            shutil.rmtree(folder(name))
            os.rename(folder(name) + ".newest", folder(name))
        start(core)
        seen, times, deadline = collections.Counter(), [], time.time() + 90
        while time.time() < deadline and seen[due] < 20:
            got = posts("w1")
            seen[got] += 1
            if isinstance(got, tuple) and got != due:
                times.append(time.time())
            time.sleep(0.03)
        wrong = {ids: count for ids, count in seen.items() if isinstance(ids, tuple) and ids != due}
        need(wrong or seen[due], "the west does not go on: %s" % dict(seen))
        if not wrong:
            return True, "the west's first pages have the newest history, after %d refusals" % seen[503]
        return False, "post 1 is deleted and 10 to 39 are due, but for %.1f s the west gave 200 with %s; then %d pages were right" % (
            times[-1] - times[0],
            wrong,
            seen[due],
        )
