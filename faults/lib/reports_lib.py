"""Shared helpers: a checked load, a private name server, and a library that gives one process a false clock or disk."""

import bisect
import collections
import fcntl
import http.client
import json
import mmap
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

from fs import Cluster, checkin, ndjson, until
from paths import FIXTURES

GATEWAYS = ["east-gateway-1", "east-gateway-2", "west-gateway-1", "west-gateway-2"]


def setup_failed(why):
    print("SET-UP FAILED: " + why, flush=True)
    sys.exit(2)


def run_main(main):
    try:
        main()
    except (RuntimeError, OSError, subprocess.SubprocessError) as e:
        setup_failed(repr(e))


class Load:
    """One writer and two readers for each gateway. Every read is checked against what was sent and acknowledged."""

    def __init__(self, c, gateways=GATEWAYS, restaurant=7, first_id=1, gap=0.1, batch=1, text=0):
        self.c, self.restaurant, self.gap, self.batch, self.text = c, restaurant, gap, batch, text
        self.token, self.address = c.file["app_token"], {g: c.address(g) for g in gateways}
        self.lock, self.stopped, self.next_id, self.first_id = threading.Lock(), False, first_id, first_id
        self.acked = {"east": [], "west": []}
        self.seen = {"east": 0, "west": 0}
        self.calls, self.wrong, self.details = [], [], collections.Counter()
        self.threads = [threading.Thread(target=f, args=(g,), daemon=True) for g in gateways for f in (self.write, self.read, self.page)]
        for t in self.threads:
            t.start()

    def call(self, kind, g, method, path, body=None):
        began = time.monotonic()
        conn = http.client.HTTPConnection(*self.address[g], timeout=10)
        try:
            conn.request(method, path, body, {"Authorization": "Bearer " + self.token, "Content-Type": "application/x-ndjson"})
            r = conn.getresponse()
            status, answer, headers = r.status, json.loads(r.read()), r.headers
        except (OSError, ValueError, http.client.HTTPException) as e:
            status, answer, headers = 0, {"detail": type(e).__name__}, {}
        finally:
            conn.close()
        self.calls.append((began, time.monotonic() - began, kind, g, status, headers.get("Feedshift-Behind")))
        if status != 200:
            self.details[(g[:4], kind, status, str(answer.get("detail"))[:110])] += 1
        return status, answer, headers

    def write(self, g):
        while not self.stopped:
            with self.lock:
                ids = range(self.next_id, self.next_id + self.batch)
                self.next_id += self.batch
            body = ndjson([checkin(1 + i % 8, i, self.restaurant, **({"text": os.urandom(self.text // 2).hex()} if self.text else {})) for i in ids])
            while self.call("write", g, "POST", "/v1/events", body)[0] != 200:
                if self.stopped == "now":
                    return
                time.sleep(0.2)
            with self.lock:
                self.acked[g[:4]] += [time.monotonic()] * self.batch
            time.sleep(self.gap)

    def read(self, g):
        dc = g[:4]
        while not self.stopped:
            began, before = time.monotonic(), self.seen[dc]
            status, answer, headers = self.call("read", g, "GET", "/v1/restaurants/%d/counters" % self.restaurant)
            if status == 200:
                n = answer["checkins"]
                due = sum(
                    bisect.bisect(times, began - (3 if home == dc else max(3, int(headers.get("Feedshift-Behind", 0)) + 1)))
                    for home, times in self.acked.items()
                )
                if n < before or n < due or n > self.next_id - self.first_id:
                    self.wrong.append((began, g, n, "earlier %d, due %d, sent %d" % (before, due, self.next_id - self.first_id)))
                with self.lock:
                    self.seen[dc] = max(self.seen[dc], n)
            time.sleep(0.2)

    def page(self, g):
        user = 0
        while not self.stopped:
            user = user % 8 + 1
            status, answer, _ = self.call("page", g, "GET", "/v1/users/%d/feed?limit=10" % user)
            if status == 200:
                ids = [int(e["id"]) for e in answer["entries"]]
                if ids != sorted(set(ids), reverse=True):
                    self.wrong.append((time.monotonic(), g, ids, "order"))
            time.sleep(0.2)

    def between(self, a, b, dc=None, kinds=("write", "read", "page")):
        return [x for x in self.calls if a <= x[0] < b and (not dc or x[3].startswith(dc)) and x[2] in kinds]

    def summary(self, a, b):
        out = []
        for dc in ("east", "west"):
            for kind in ("write", "read", "page"):
                calls = self.between(a, b, dc, (kind,))
                if calls:
                    behind = sum(1 for x in calls if x[5])
                    out.append(
                        "%s %s %d/%d max %.1fs%s"
                        % (dc[0], kind, sum(x[4] == 200 for x in calls), len(calls), max(x[1] for x in calls), " behind %d" % behind if behind else "")
                    )
        return " | ".join(out)

    def watch(self, label, seconds, step=10):
        began = time.monotonic()
        for i in range(0, seconds, step):
            time.sleep(max(0, began + i + step - time.monotonic()))
            print("%s +%d: %s" % (label, i + step, self.summary(began + i - 2, began + i + step - 2)), flush=True)
        for key, n in self.details.most_common(6):
            print("    ", n, key, flush=True)
        self.details.clear()

    def stop(self, seconds=40):
        self.stopped = True
        end = time.monotonic() + seconds
        for t in self.threads:
            t.join(max(0, end - time.monotonic()))
        self.stopped = "now"

    def final_check(self):
        """Gives what is wrong at the end: each side must count and list each event once."""
        sent, faults = self.next_id - self.first_id, list(self.wrong)
        for g in self.address:
            if not until(lambda: self.c.checkins(self.restaurant, g) == sent, 40):
                faults.append((g, "counts", self.c.checkins(self.restaurant, g), "of", sent))
            elif g.endswith("1"):
                ids, cursor = [], ""
                while cursor is not None:
                    page = until(lambda: (lambda r: r[0] == 200 and r[1])(self.c.get("/v1/restaurants/%d/feed?limit=200%s" % (self.restaurant, cursor), g)), 20)
                    ids += [int(e["id"]) for e in page["entries"]]
                    cursor = page["next"] and "&cursor=" + page["next"]
                if ids != list(range(self.next_id - 1, self.first_id - 1, -1)):
                    faults.append((g, "lists", len(ids), "of", sent))
        return faults


def enter_private_network(mtu=65536):
    """Runs this script again with a loopback and mounts of its own. Needs root, or user namespaces."""
    if os.environ.get("FS_PRIVATE_NETWORK") != "1":
        flags = ["-m", "-n"] + ([] if os.geteuid() == 0 else ["-r"])
        if subprocess.run(["unshare", *flags, "true"]).returncode:
            setup_failed("unshare is not allowed here")
        os.environ["FS_PRIVATE_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])
    with socket.socket() as s:
        fcntl.ioctl(s, 0x8922, struct.pack("16si12x", b"lo", mtu))
        fcntl.ioctl(s, 0x8914, struct.pack("16sH14x", b"lo", 0x41))


class NameServer:
    """The system resolver's only server, inside the private network. `lookup` gives an address, "" for no such name, or None for no answer."""

    def __init__(self, folder):
        self.lookup = lambda name: "127.0.0.1"
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.53", 53))
        path = os.path.join(folder, "resolv.conf")
        with open(path, "w") as f:
            f.write("nameserver 127.0.0.53\n")
        subprocess.run(["mount", "--bind", path, "/etc/resolv.conf"], check=True)
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            query, sender = self.socket.recvfrom(1500)
            at, labels = 12, []
            while query[at]:
                labels.append(query[at + 1 : at + 1 + query[at]].decode())
                at += 1 + query[at]
            address = self.lookup(".".join(labels)) if labels[-1:] == ["test"] else ""
            if address is not None:
                has = bool(address) and query[at + 1 : at + 3] == b"\0\1"
                head = query[:2] + struct.pack(">5H", 0x8180 if address else 0x8183, 1, has, 0, 0)
                record = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 30, 4) + socket.inet_aton(address) if has else b""
                self.socket.sendto(head + query[12 : at + 5] + record, sender)


class NamedCluster(Cluster):
    """Nodes that know each other by host name, as `deploy` has it by default. Each runs as `feedshift node`."""

    def up(self):
        self.processes = {}
        self.run("local", "up", *self.flags, "--timeout", "1")  # only for its small cluster file
        self.run("local", "down")
        file = self.file
        for node in file["nodes"]:
            node["host"] = node["name"] + ".test"
            del node["relay_port"]
            if "log" in node["roles"]:  # control runs on other machines than the log, as in a larger cluster
                node["roles"] = ["log"]
            elif "row" in node["roles"]:
                node["roles"] = ["control", "row"]
        with open(os.path.join(self.dir, "cluster.json"), "w") as f:
            json.dump(file, f)
        for node in file["nodes"]:
            self.start(node["name"], "--new-cluster")
        if not until(lambda: all(self.get("/readyz", g)[0] == 200 for g in GATEWAYS), 280, 1):
            raise RuntimeError("the cluster did not get ready")

    def start(self, name, *flags):
        with open(os.path.join(self.dir, "logs", name + ".log"), "a") as log:
            self.processes[name] = subprocess.Popen(
                [self.bin, "node", "--config", os.path.join(self.dir, "cluster.json"), "--name", name, *flags], stdout=log, stderr=log
            )

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.processes[name].wait()

    def __exit__(self, *_):
        self.kill(*self.processes)
        shutil.rmtree(self.top, ignore_errors=True)


class Shim:
    """Builds shim.c. A node started with `env(name)` has the clock and the disk that `set(name, ...)` last gave it."""

    FIELDS = ["wall_ms", "mono_ms", "disk", "kill_after", "slow_ms", "mute_from", "mute_to", "log_hangs"]
    HANG, READ_ONLY, NO_INODES, SYNC_FAILS, READ_FAILS, HANG_ALL = 1, 2, 3, 4, 5, 6

    def __init__(self, folder):
        self.folder, self.library = folder, os.path.join(folder, "shim.so")
        os.makedirs(folder, exist_ok=True)
        if not os.path.exists(self.library):
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.library, os.path.join(FIXTURES, "shim.c"), "-ldl"], check=True)

    def env(self):
        return {"LD_PRELOAD": self.library, "FS_SHIM": self.folder}

    def set(self, node, **values):
        fd = os.open(os.path.join(self.folder, node), os.O_RDWR | os.O_CREAT, 0o600)
        os.ftruncate(fd, 4096)
        with mmap.mmap(fd, 4096) as m:
            for field, value in values.items():
                struct.pack_into("q", m, 8 * self.FIELDS.index(field), int(value))
        os.close(fd)
