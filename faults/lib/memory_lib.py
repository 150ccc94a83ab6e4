"""A cluster whose nodes' memory is watched, for the scripts about heavy feeds and full stores."""

import collections
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

T0 = 1767225600000


def launcher():
    if len(sys.argv) < 2:
        sys.exit("usage: %s PATH/TO/bin/feedshift" % sys.argv[0])
    return os.path.abspath(sys.argv[1])


def verdict(right, saw):
    print(saw + ("\nPASS" if right else "\nFAIL"), flush=True)
    sys.exit(0 if right else 1)


def until(check, seconds, step=0.25):
    end = time.time() + seconds
    while True:
        got = check()
        if got or time.time() > end:
            return got
        time.sleep(step)


def checkin(actor, id, t=None, restaurant=7, text=None):
    return '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":%d%s}' % (
        id,
        actor,
        T0 + id if t is None else t,
        restaurant,
        "" if text is None else ',"text":"%s"' % text,
    )


def follow(actor, id, user, t=None, type="follow"):
    return '{"id":%d,"actor":%d,"time":%d,"type":"%s","user":%d}' % (id, actor, T0 + id if t is None else t, type, user)


class Cluster:
    """`with Cluster(bin) as c:` starts a local cluster under $TMPDIR, and removes it afterwards."""

    def __init__(self, bin, *flags, dir=None):
        self.bin, self.flags, self.mounts = bin, flags or ("--memory-gb", "8"), []
        self.top = None if dir else tempfile.mkdtemp(prefix="fsstress-")
        self.dir = dir or os.path.join(self.top, "c")
        self.local = threading.local()
        if dir and os.path.exists(os.path.join(dir, "cluster.json")):
            self.load()

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.run("local", "down")
        for m in self.mounts:
            subprocess.run(["umount", m])
        if self.top:
            shutil.rmtree(self.top, ignore_errors=True)

    def up(self):
        r = self.run("local", "up", *self.flags, timeout=320)
        if r.returncode:
            raise RuntimeError("local up failed: " + r.stderr[-600:])
        self.load()

    def load(self):
        with open(os.path.join(self.dir, "cluster.json")) as f:
            self.file = json.load(f)

    def run(self, *args, timeout=180):
        try:
            return subprocess.run([self.bin, *args, "--dir", self.dir], capture_output=True, text=True, errors="replace", timeout=timeout)
        except subprocess.TimeoutExpired as e:
            return subprocess.CompletedProcess(args, 124, (e.stdout or b"").decode(errors="replace"), (e.stderr or b"").decode(errors="replace"))

    def node(self, name):
        return next(n for n in self.file["nodes"] if n["name"] == name)

    def alive(self, name):
        try:
            with open("/proc/%d/cmdline" % self.node(name)["pid"], "rb") as f:
                line = f.read().decode(errors="replace")
            return self.dir in line and name in line
        except OSError:
            return False

    def dead(self):
        self.load()
        return [n["name"] for n in self.file["nodes"] if not self.alive(n["name"])]

    def stop(self, name):
        self.load()
        if self.alive(name):
            os.kill(self.node(name)["pid"], signal.SIGTERM)
        until(lambda: not self.alive(name), 20, 0.05)

    def start(self, name):
        r = self.run("local", "start", name)
        self.load()
        return r

    def log(self, name):
        with open(os.path.join(self.dir, "logs", name + ".log"), errors="replace") as f:
            return f.read()

    def call(self, method, path, body=None, gateway="east-gateway-1", timeout=20):
        """Gives (status, parsed body, headers); the status is 0 if there was no answer."""
        h = {"Authorization": "Bearer " + self.file["admin_token" if "/admin/" in path else "app_token"]}
        if body is not None:
            h["Content-Type"] = "application/json" if isinstance(body, dict) else "application/x-ndjson"
            body = (json.dumps(body) if isinstance(body, dict) else "\n".join(body)).encode()
        conns = self.local.__dict__
        if gateway not in conns:
            u = urllib.parse.urlparse(self.node(gateway)["url"])
            conns[gateway] = http.client.HTTPConnection(u.hostname, u.port, timeout=timeout)
        try:
            conns[gateway].request(method, path, body, h)
            r = conns[gateway].getresponse()
            raw = r.read()
        except (OSError, http.client.HTTPException) as e:
            conns.pop(gateway).close()
            return 0, repr(e), {}
        try:
            return r.status, json.loads(raw), r.headers
        except ValueError:
            return r.status, raw.decode(errors="replace"), r.headers

    def get(self, path, gateway="east-gateway-1"):
        return self.call("GET", path, gateway=gateway)

    def post(self, events, gateway="east-gateway-1"):
        return self.call("POST", "/v1/events", events, gateway)

    def save(self, events, batch=5000, parallel=3, seconds=120, gateway="east-gateway-1"):
        """Saves an iterable of events, as `import` does: 429 and 503 are sent again. Gives the count of each status."""
        it, lock, seen, errors = iter(events), threading.Lock(), collections.Counter(), []

        def work():
            while not errors:
                with lock:
                    part = [e for _, e in zip(range(batch), it)]
                if not part:
                    return
                end = time.time() + seconds
                while True:
                    s, b, h = self.post(part, gateway)
                    seen[s] += 1
                    if s == 200:
                        break
                    if s not in (0, 429, 503) or time.time() > end:
                        return errors.append((s, b))
                    time.sleep(float(h.get("Retry-After", 1)))

        ts = [threading.Thread(target=work) for _ in range(parallel)]
        [t.start() for t in ts], [t.join() for t in ts]
        if errors:
            raise RuntimeError("could not save: %r" % (errors[0],))
        return dict(seen)

    def settle(self, seconds=120):
        """Waits until a fresh write shows in both data centers."""
        id = time.time_ns() // 1000
        self.save([checkin(999999999, id, T0, 999999999)])
        return until(lambda: all(self.get("/v1/users/999999999/posts/%d" % id, dc + "-gateway-1")[0] == 200 for dc in ("east", "west")), seconds)

    def command(self, name, **body):
        return [self.call("POST", "/v1/admin/migration/" + name, body, dc + "-gateway-1")[0] for dc in ("east", "west")]

    def status(self, dc="east"):
        s, b, _ = self.get("/v1/admin/migration", dc + "-gateway-1")
        return b if s == 200 else {"shards": []}

    def states(self):
        return dict(collections.Counter(s["state"] for dc in ("east", "west") for s in self.status(dc)["shards"]))

    def reach(self, command, state, seconds=180, **body):
        self.command(command, **body)
        return until(lambda: list(self.states()) == [state], seconds)

    def metric(self, name, metric):
        s, b, _ = self.get("/v1/admin/nodes/%s/metrics" % name, name[:4] + "-gateway-1")
        found = re.findall(r"^%s(?:\{[^}]*\})? (\S+)" % metric, b, re.M) if s == 200 else []
        return sum(map(float, found)) if found else None

    def disk_mb(self, name):
        total = 0
        for top, _, files in os.walk(self.node(name)["data_dir"]):
            for f in files:
                try:
                    total += os.stat(os.path.join(top, f)).st_blocks * 512
                except OSError:
                    pass
        return round(total / 2**20, 1)

    def usage(self, name):
        if not self.alive(name):
            return "%s DEAD" % name
        p = "/proc/%d/" % self.node(name)["pid"]
        st = dict(line.split(":", 1) for line in open(p + "status"))
        live = self.metric(name, "feedshift_node_heap_live_bytes") or 0
        return "%s rss=%d live=%d thr=%d fd=%d maps=%d disk=%s" % (
            name,
            int(st["VmRSS"].split()[0]) // 1024,
            live / 2**20,
            int(st["Threads"]),
            len(os.listdir(p + "fd")),
            len(open(p + "maps").readlines()),
            self.disk_mb(name),
        )

    def usages(self):
        return " | ".join(self.usage("east-" + n) for n in ("gateway-1", "log-1", "row-1", "list-1"))

    def small_disk(self, name, mib):
        """Moves a stopped node's data folder onto a tmpfs of its own. Needs the right to mount."""
        d = self.node(name)["data_dir"]
        os.rename(d, d + ".old")
        os.mkdir(d)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%dm,mode=700" % mib, "tmpfs", d], check=True)
        self.mounts.append(d)
        shutil.copytree(d + ".old", d, dirs_exist_ok=True)
        shutil.rmtree(d + ".old")
        return d
