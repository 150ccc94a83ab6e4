"""Shared helper: a throwaway Feedshift cluster, driven only through its command and HTTP."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse

T0 = 1767225600000


def launcher():
    if len(sys.argv) < 2:
        sys.exit("usage: %s PATH/TO/bin/feedshift" % sys.argv[0])
    return os.path.abspath(sys.argv[1])


def verdict(right, saw):
    print(("PASS: " if right else "FAIL: ") + saw, flush=True)
    sys.exit(0 if right else 1)


def until(check, seconds, step=0.25):
    end = time.time() + seconds
    while True:
        got = check()
        if got or time.time() > end:
            return got
        time.sleep(step)


def alive(pid):
    try:
        with open("/proc/%d/stat" % pid) as f:
            return f.read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def checkin(actor, id, restaurant=7, **more):
    return dict({"id": id, "actor": actor, "time": T0 + id, "type": "checkin", "restaurant": restaurant}, **more)


def ndjson(events):
    return "".join(json.dumps(e) + "\n" for e in events).encode()


class Cluster:
    """`with Cluster(bin) as c:` starts a local cluster under $TMPDIR, and removes it afterwards."""

    def __init__(self, bin, *flags, dir=None, env=None):
        self.bin, self.flags, self.env, self.mounts = bin, flags, env, []
        self.top = None if dir else tempfile.mkdtemp(prefix="fsbug-")
        self.dir = dir or os.path.join(self.top, "c")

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
        shutil.rmtree(self.top, ignore_errors=True)

    def up(self):
        r = self.run("local", "up", *self.flags, env=self.env, timeout=320)
        if r.returncode:
            raise RuntimeError("local up failed: " + r.stderr[-600:])

    def run(self, *args, env=None, timeout=180, **more):
        more.setdefault("stdout", subprocess.PIPE)
        try:
            return subprocess.run(
                [self.bin, *args, "--dir", self.dir],
                stderr=subprocess.PIPE,
                text=True,
                errors="replace",
                timeout=timeout,
                env=dict(os.environ, **(env or {})),
                **more,
            )
        except subprocess.TimeoutExpired as e:
            return subprocess.CompletedProcess(args, 124, (e.stdout or b"").decode(errors="replace"), (e.stderr or b"").decode(errors="replace"))

    @property
    def file(self):
        with open(os.path.join(self.dir, "cluster.json")) as f:
            return json.load(f)

    def node(self, name):
        return next(n for n in self.file["nodes"] if n["name"] == name)

    def names(self, dc, role=None):
        return [n["name"] for n in self.file["nodes"] if n["dc"] == dc and (not role or role in n["roles"])]

    def kill(self, *names):
        pids = [self.node(n)["pid"] for n in names]
        for p in pids:
            if alive(p):
                os.kill(p, signal.SIGKILL)
        until(lambda: not any(map(alive, pids)), 10, 0.05)

    def start(self, name, env=None):
        return self.run("local", "start", name, env=env)

    def log(self, name):
        with open(os.path.join(self.dir, "logs", name + ".log"), errors="replace") as f:
            return f.read()

    def address(self, gateway="east-gateway-1"):
        u = urllib.parse.urlparse(self.node(gateway)["url"])
        return u.hostname, u.port

    def call(self, method, path, body=None, gateway="east-gateway-1", headers=None, timeout=15):
        """Gives (status, parsed body, headers); the status is 0 if there was no answer."""
        h = {"Authorization": "Bearer " + self.file["admin_token" if "/admin/" in path else "app_token"]}
        if body is not None:
            h["Content-Type"] = "application/x-ndjson" if isinstance(body, bytes) else "application/json"
            body = body if isinstance(body, bytes) else json.dumps(body).encode()
        h.update(headers or {})
        conn = http.client.HTTPConnection(*self.address(gateway), timeout=timeout)
        try:
            conn.request(method, path, body, h)
            r = conn.getresponse()
            raw = r.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e), {}
        finally:
            conn.close()
        try:
            return r.status, json.loads(raw), r.headers
        except ValueError:
            return r.status, raw.decode(errors="replace"), r.headers

    def get(self, path, gateway="east-gateway-1", **more):
        return self.call("GET", path, gateway=gateway, **more)

    def post(self, events, gateway="east-gateway-1", **more):
        return self.call("POST", "/v1/events", events, gateway, **more)

    def save(self, events, gateway="east-gateway-1", seconds=60):
        for i in range(0, len(events), 1500):
            if not until(lambda: self.post(events[i : i + 1500], gateway)[0] == 200, seconds):
                raise RuntimeError("could not save: %r" % (self.post(events[i : i + 1500], gateway)[:2],))

    def checkins(self, restaurant=7, gateway="east-gateway-1"):
        status, body, _ = self.get("/v1/restaurants/%d/counters" % restaurant, gateway)
        return body["checkins"] if status == 200 else None

    def small_disk(self, name, mib):
        """Moves a stopped node's data folder onto a tmpfs of its own. Needs the right to mount."""
        d = self.node(name)["data_dir"]
        os.rename(d, d + ".old")
        os.mkdir(d)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%dm" % mib, "tmpfs", d], check=True)
        self.mounts.append(d)
        shutil.copytree(d + ".old", d, dirs_exist_ok=True)
        shutil.rmtree(d + ".old")
        return d


def fill(folder):
    """Fills a small mount, and gives the file that does it."""
    assert os.path.ismount(folder)
    path = os.path.join(folder, "ballast")
    with open(path, "ab", buffering=0) as f:
        for size in (1 << 20, 4096):
            try:
                while f.write(bytes(size)):
                    pass
            except OSError:
                pass
    return path
