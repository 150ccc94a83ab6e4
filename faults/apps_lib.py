"""What the scripts about clients, proxies and `dev` share."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile

import fs
from clients_lib import java
from fs import until
from operator_lib import SetUp
from proxy_lib import listens, nginx

HERE = os.path.dirname(os.path.abspath(__file__))


def shipped(bin, path):
    """A file of the launcher's release or checkout."""
    for top in os.path.dirname(os.path.dirname(bin)), os.path.dirname(os.path.dirname(os.path.abspath(fs.__file__))):
        if os.path.exists(os.path.join(top, path)):
            return os.path.join(top, path)
    raise SetUp("there is no " + path)


@contextlib.contextmanager
def folder():
    top = tempfile.mkdtemp(prefix="fsapps-")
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


def typescript(bin, top):
    """Packs and installs the TypeScript client as docs/typescript.md says, and gives the app's folder.

    Without a network, npm's cache must have the compiler: run `npm ci` in typescript/ once. APPS_NODE_APP names a folder that has the client already.
    """
    if os.environ.get("APPS_NODE_APP"):
        return os.environ["APPS_NODE_APP"]
    source, app = os.path.join(top, "typescript"), os.path.join(top, "app")
    shutil.copytree(shipped(bin, "typescript"), source, ignore=shutil.ignore_patterns("node_modules", "dist", "*.tgz"))
    os.mkdir(app)
    steps = "(npm ci --offline --no-audit || npm ci) && npm pack && cd ../app && echo {} > package.json && npm install --offline --no-audit ../typescript/*.tgz"
    r = subprocess.run(steps, shell=True, cwd=source, capture_output=True, text=True, timeout=150)
    if r.returncode:
        raise SetUp("the client could not be packed: " + r.stderr[-600:])
    return app


def node(app, program, *args, timeout=150, flags=(), **env):
    """Runs a program, which prints JSON as its last line."""
    r = subprocess.run(
        ["node", *flags, "--input-type=module", "-e", program, "--", *args],
        cwd=app,
        capture_output=True,
        text=True,
        timeout=timeout,
        env=dict(os.environ, **env),
    )
    if r.returncode:
        raise SetUp("the Node program failed: " + r.stderr[-1500:])
    *said, last = r.stdout.strip().split("\n")
    print(*said, sep="\n", flush=True)
    return json.loads(last)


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


def side(dc):
    """Two gateways, and three nodes with all else."""
    return ["%sg%d %s 1 gateway" % (dc[0], i, dc) for i in (1, 2)] + ["%s%d %s 1 log,control,row" % (dc[0], i, dc) for i in (1, 2, 3)]


FLAGS = "--partitions", "1", "--shards", "2", "--store", "row"


@contextlib.contextmanager
def shipped_proxy(c, kind, extra=lambda text: text):
    """Runs deploy/haproxy.cfg or deploy/nginx.conf before the east, with only addresses and certificates put in, and gives its URL."""
    tls, gateways, port = c.file["gateway_tls"], c.names("east", "gateway"), c.port + 3000 + (kind == "nginx")
    address = "%s:%d" % (c.node(gateways[0])["host"], port)
    c.put(c.top + "/feedshift-authority.pem", tls["authority"])
    c.put(c.top + "/feedshift.pem", tls["certificate"] + tls["key"])
    with open(shipped(c.bin, "deploy/nginx.conf" if kind == "nginx" else "deploy/haproxy.cfg")) as f:
        text = f.read().replace("/etc/" + kind, c.top)
    for number, name in enumerate(gateways, 1):
        text = text.replace("10.1.0.%d:8400" % number, c.node(name)["url"].split("//")[1])
    if "10.1.0." in text:
        raise SetUp("the file names another address")
    if kind == "nginx":
        process = nginx(c, port, extra(text.replace("listen 8400", "listen 127.0.0.1:%d ssl; listen %s" % (port, address))))
    else:
        c.put(c.top + "/haproxy.cfg", extra(text.replace("bind :8400", "bind " + address)))
        process = running(["haproxy", "-f", c.top + "/haproxy.cfg"], stderr=subprocess.DEVNULL)
    with process:
        if not until(lambda: c.get("https://" + address, "/readyz")[0] == 200, 30):
            raise SetUp(kind + " does not answer")
        yield "https://" + address


def java_calls(bin, *args):
    """Runs apps_Calls.java with the release's client."""
    r = subprocess.run([*java(bin, os.path.join(HERE, "apps_Calls.java")), *args], capture_output=True, text=True, timeout=150)
    if r.returncode:
        raise SetUp("the Java program failed: " + r.stderr[-1500:])
    return json.loads(r.stdout.strip().split("\n")[-1])
