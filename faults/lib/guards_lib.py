"""What the scripts about stress, bad input and guards share."""

import collections
import contextlib
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time

import fs
from fs import until
from operator_lib import SetUp
from paths import ROOT
from proxy_lib import listens


def shipped(bin, path):
    """A file of the launcher's release or checkout."""
    for top in os.path.dirname(os.path.dirname(bin)), ROOT:
        if os.path.exists(os.path.join(top, path)):
            return os.path.join(top, path)
    raise SetUp("there is no " + path)


@contextlib.contextmanager
def folder():
    top = tempfile.mkdtemp(prefix="fsguards-")
    try:
        yield top
    finally:
        shutil.rmtree(top, ignore_errors=True)


@contextlib.contextmanager
def running(command, port=None, **more):
    process = subprocess.Popen(command, **more)
    try:
        if port and not until(lambda: listens(port), 20, 0.05):
            raise SetUp(command[0] + " does not listen")
        yield process
    finally:
        process.kill()
        process.wait()


class Dev:
    """`feedshift dev`, as a process of its own."""

    def __init__(self, bin, top, *flags, token="secret", port=8400, env=None):
        self.bin, self.flags, self.token, self.port, self.env = bin, flags, token, port, env or {}
        self.out = os.path.join(top, "dev-%d.log" % port)
        self.url = "http://127.0.0.1:%d" % port

    def start(self, wait=True):
        with open(self.out, "w") as out:
            self.process = subprocess.Popen(
                [self.bin, "dev", "--port", str(self.port), "--token", self.token, *self.flags], stdout=out, stderr=out, env=dict(os.environ, **self.env)
            )
        if wait:
            until(lambda: "Ready at" in self.log() or self.process.poll() is not None, 60, 0.05)
            if "Ready at" not in self.log():
                self.stop(signal.SIGKILL)
                raise SetUp("dev did not start: " + self.log()[-1500:])
        return self

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        try:
            return self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.process.kill()
            return self.process.wait()

    def __enter__(self):
        return self.start()

    def __exit__(self, *_):
        self.stop()

    def log(self):
        with open(self.out, errors="replace") as f:
            return f.read()

    def call(self, method, path, body=None, headers=None, timeout=20):
        """Gives (status, parsed body, headers); the status is 0 if there was no answer."""
        h = {"Authorization": "Bearer " + self.token}
        if body is not None:
            h["Content-Type"] = "application/json"
            body = body if isinstance(body, bytes) else json.dumps(body).encode()
        conn = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            conn.request(method, path, body, dict(h, **(headers or {})))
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

    def get(self, path, **more):
        return self.call("GET", path, **more)

    def post(self, events, **more):
        return self.call("POST", "/v1/events", events, **more)

    def save(self, events, step=1500):
        for i in range(0, len(events), step):
            if not until(lambda: self.post(events[i : i + step])[0] == 200, 60):
                raise SetUp("could not save: %r" % (self.post(events[i : i + step])[:2],))


class Writers:
    """An app's servers at one address: each saves one new post at a time, at a steady rate, and does not repeat a failed one."""

    def __init__(self, c, gateway, actors, threads=8, pause=0.08):
        self.calls, self.is_over, self.end = [], False, time.time() + 300
        self.threads = [threading.Thread(target=self.work, args=(c, gateway, actors, k, pause), daemon=True) for k in range(threads)]

    def work(self, c, gateway, actors, k, pause):
        conn, token, n = c.connect(gateway), c.token(), 0
        while not self.is_over and time.time() < self.end:
            n += 1
            began, actor = time.time(), actors[k % len(actors)]
            status, answer, _ = c.call(gateway, "POST", "/v1/events", fs.checkin(actor, 10**6 * (k + 1) + n), token=token, conn=conn)
            self.calls.append((began, time.time() - began, actor, status, answer))
            time.sleep(pause)

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        for thread in self.threads:
            thread.join()

    def statuses(self, since, actors=None):
        return dict(collections.Counter(call[3] for call in list(self.calls) if call[0] >= since and (actors is None or call[2] in actors)))


@contextlib.contextmanager
def shipped_haproxy(c):
    """Runs deploy/haproxy.cfg before the east's two gateways, with only addresses and certificates put in, and gives its URL."""
    tls, gateways = c.file["gateway_tls"], c.names("east", "gateway")
    address = "%s:%d" % (c.node(gateways[0])["host"], c.port + 3000)
    c.put(c.top + "/feedshift-authority.pem", tls["authority"])
    c.put(c.top + "/feedshift.pem", tls["certificate"] + tls["key"])
    with open(shipped(c.bin, "deploy/haproxy.cfg")) as f:
        text = f.read().replace("/etc/haproxy", c.top).replace("bind :8400", "bind " + address)
    for number, name in enumerate(gateways, 1):
        text = text.replace("10.1.0.%d:8400" % number, c.node(name)["url"].split("//")[1])
    if "10.1.0." in text:
        raise SetUp("the file names another address")
    c.put(c.top + "/haproxy.cfg", text)
    with running(["haproxy", "-f", c.top + "/haproxy.cfg"], stderr=subprocess.DEVNULL):
        if not until(lambda: c.get("https://" + address, "/readyz")[0] == 200, 30):
            raise SetUp("HAProxy does not answer")
        yield "https://" + address


def mix(value):
    """`Bytes.mix`, which docs/formats/views.md names."""
    all = 2**64 - 1
    value = (value + 0x9E3779B97F4A7C15) & all
    value = ((value ^ value >> 30) * 0xBF58476D1CE4E5B9) & all
    value = ((value ^ value >> 27) * 0x94D049BB133111EB) & all
    return value ^ value >> 31


def likes_by_one_user(collide):
    """Valid likes without end, each of another author's post. If they collide, mix(author) + id is the same for all."""
    for author in itertools.count(1000):
        id = ((0 if collide else mix(author + 2**40)) - mix(author)) % 2**64
        if id < 2**63:
            yield {"id": author, "actor": 5, "time": fs.T0, "type": "like", "post": {"author": author, "id": str(id)}}


def unmix(value):
    """The inverse of `mix`."""
    all = 2**64
    value = (value ^ value >> 31 ^ value >> 62) * pow(0x94D049BB133111EB, -1, all) % all
    value = (value ^ value >> 27 ^ value >> 54) * pow(0xBF58476D1CE4E5B9, -1, all) % all
    return ((value ^ value >> 30 ^ value >> 60) - 0x9E3779B97F4A7C15) % all
