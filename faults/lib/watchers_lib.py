"""What the scripts about many watchers and about the move's priority share."""

import collections
import contextlib
import json
import os
import re
import shlex
import subprocess
import sys
import threading
import time
import urllib.parse

from fs import T0, checkin, until
from guards_lib import shipped
from operator_lib import Deployed, SetUp, say

# Keeps COUNT watchers open. One that ends or gets no 200 is opened again after about a second, as the clients do.
WATCHERS = r"""
import asyncio, json, random, ssl, sys
host, port, token, scheme, count, subjects, rate = sys.argv[1:5] + [int(word) for word in sys.argv[5:]]
asyncio.sslproto.SSLProtocol.max_size = 4096
tls = ssl._create_unverified_context() if scheme == "https" else None
seen = dict(open=0, opened=0, ended=0, refused=0, unanswered=0)

async def watch(i):
    await asyncio.sleep(i / rate)
    posts = ",".join("%d:1" % (1 + (i + k) % 1000) for k in range(subjects))
    request = "GET /v1/counters?posts=%s HTTP/1.1\r\nHost: g\r\nAuthorization: Bearer %s\r\nAccept: text/event-stream\r\n\r\n" % (posts, token)
    while True:
        state, writer = "unanswered", None
        try:
            async with asyncio.timeout(10):
                reader, writer = await asyncio.open_connection(host, int(port), ssl=tls)
                writer.write(request.encode())
                status = (await reader.readline())[9:12]
            if status == b"200":
                state = "ended"
                seen["open"] += 1
                seen["opened"] += 1
                while (data := await reader.read(4096)) and not data.endswith(b"\r\n0\r\n\r\n") and data != b"0\r\n\r\n":
                    pass
            elif status:
                state = "refused"
        except OSError:
            pass
        if writer:
            writer.transport.abort()
        seen[state] += 1
        seen["open"] -= state == "ended"
        await asyncio.sleep(0.5 + random.random())

async def main():
    tasks = [asyncio.create_task(watch(i)) for i in range(count)]
    for _ in range(800):
        print(json.dumps(seen), flush=True)
        await asyncio.sleep(0.25)

asyncio.run(main())
"""


class Watchers:
    def __init__(self, c, gateway, count, subjects=1, rate=250):
        url = urllib.parse.urlparse(gateway if "://" in gateway else c.node(gateway)["url"])
        words = [url.hostname, url.port, c.token(), url.scheme, count, subjects, rate]
        self.process = subprocess.Popen([sys.executable, "-c", WATCHERS, *map(str, words)], stdout=subprocess.PIPE)
        self.seen = {}
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            self.seen = json.loads(line)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        ended = self.process.poll()
        self.process.kill()
        self.process.wait()
        if ended is not None:
            raise SetUp("the watchers' program ended with %d" % ended)


def app_calls(c, gateway, seconds, servers=10, pause=0.5):
    """Each of so many app servers keeps a connection, and reads a page or saves a post. Gives every call's (status, seconds, text)."""
    results, token, end = [], c.token(), time.time() + seconds

    def serve(user):
        conn, number = c.connect(gateway, timeout=10), 0
        while time.time() < end:
            number += 1
            call = ("GET", "/v1/users/%d/feed" % user) if number % 2 else ("POST", "/v1/events", [checkin(user, int(end) % 10**6 * 1000 + number)])
            began, was_open = time.time(), conn.sock is not None
            status, body, _ = c.call(gateway, *call, token=token, conn=conn)
            if status == 0 and was_open and time.time() - began < 1:  # a kept connection may have been closed meanwhile
                status, body, _ = c.call(gateway, *call, token=token, conn=conn)
            results.append((status, time.time() - began, str(body)[:80]))
            time.sleep(pause)

    threads = [threading.Thread(target=serve, args=(5000 + i,)) for i in range(servers)]
    [t.start() for t in threads]
    [t.join() for t in threads]
    return results


# Asks for pages on many connections, each as soon as its last answer has come, and prints every second how many got 200.
READERS = r"""
import random, selectors, socket, sys, time
host, port, token, path, subjects, connections = sys.argv[1:5] + [int(word) for word in sys.argv[5:]]
chooser, good, shown = selectors.DefaultSelector(), 0, time.time()
def ask(s):
    s.sendall(("GET %s HTTP/1.1\r\nHost: g\r\nAuthorization: Bearer %s\r\n\r\n" % (path % random.randint(1, subjects), token)).encode())
for _ in range(connections):
    chooser.register(s := socket.create_connection((host, int(port))), selectors.EVENT_READ, [0])
    ask(s)
end = time.time() + 200
while time.time() < end:
    for key, _ in chooser.select(0.1):
        data, left = key.fileobj.recv(1 << 18), key.data
        if not data:
            sys.exit(1)
        if not left[0]:
            head = data[: data.index(b"\r\n\r\n") + 4].lower()
            left[0] = len(head) + int(head.split(b"content-length:")[1].split()[0])
            good += head[9:12] == b"200"
        left[0] -= len(data)
        if not left[0]:
            ask(key.fileobj)
    if time.time() - shown > 0.1:
        print(good, flush=True)
        shown = time.time()
"""


class Readers:
    """`served` is the number of pages so far."""

    def __init__(self, c, gateway, path, subjects, connections):
        url = urllib.parse.urlparse(c.node(gateway)["url"])
        words = [url.hostname, url.port, c.token(), path, subjects, connections]
        self.process, self.served = subprocess.Popen([sys.executable, "-c", READERS, *map(str, words)], stdout=subprocess.PIPE), 0
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            self.served = int(line)

    __enter__, __exit__ = Watchers.__enter__, Watchers.__exit__


class OneMachine(Deployed):
    """A data center on four cores. With `as_services` each node has a session of its own, as systemd gives to every service.
    Otherwise they share one, as after `local up`."""

    def __init__(self, bin, as_services, shards=8):
        lines = (
            ["c%d east 4 log,control" % i for i in (1, 2, 3)]
            + ["g1 east 4 gateway", "g2 east 4 gateway", "l1 east 4 list"]
            + ["r%d east 4 row" % i for i in (1, 2, 3)]
        )
        super().__init__(bin, lines, "--no-tls", "--shards", str(shards), "--partitions", "2")
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) < 4:
            raise SetUp("this needs four cores")
        self.cores = cores[:4]
        os.sched_setaffinity(0, self.cores)
        wrapper = os.path.join(self.top, "service")
        self.put(wrapper, '#!/bin/sh\nexec %s %s "$@"\n' % ("setsid" if as_services else "", shlex.quote(bin)))
        os.chmod(wrapper, 0o700)
        self.bins = {line.split()[0]: wrapper for line in lines}

    def require_groups(self):
        """Linux makes a group of each session only with autogroups, and only outside a cgroup that has the cpu controller."""
        with open("/proc/sys/kernel/sched_autogroup_enabled") as switch, open("/proc/self/cgroup") as groups:
            paths = {controller: line.split(":")[2].strip() for line in groups for controller in line.split(":")[1].split(",")}
            if switch.read().strip() != "1" or (paths.get("cpu", "/") != "/" if "cpu" in paths else os.path.exists("/sys/fs/cgroup%s/cpu.weight" % paths[""])):
                raise SetUp("this machine does not schedule sessions as groups")

    def new_host(self):
        return self.net + "1"

    def shrink(self):
        def change(f):
            for n in f["nodes"]:
                n["heap_mb"] = {"c": 300, "g": 500, "l": 1600, "r": 500}[n["name"][0]]
                n.update({"cache_mb": 100} if n["name"][0] in "cr" else {"hot_set_mb": 64} if n["name"][0] == "g" else {})

        self.edit(change)

    def load(self, events):
        path = os.path.join(self.top, "history.ndjson")
        with open(path, "w") as file:
            file.writelines(json.dumps(event) + "\n" for event in events)
        self.must("import", path, "--dc", "east", timeout=150)

    def cpu_seconds(self, role):
        stats = [open("/proc/%d/stat" % self.procs[name].pid).read().rsplit(")", 1)[1].split() for name in self.names(role=role)]
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def states(self):
        return {shard["state"] for shard in self.shards("east")}


def idle_seconds(c):
    cores = {"cpu%d" % core for core in c.cores}
    return sum(int(line.split()[4]) + int(line.split()[5]) for line in open("/proc/stat") if line.split()[0] in cores) / os.sysconf("SC_CLK_TCK")


def watch_load(c, readers, seconds):
    """Saves one like after another for so long, and gives what the machine and the apps saw meanwhile."""
    began, served, rows, idle = time.time(), sum(r.served for r in readers), c.cpu_seconds("row"), idle_seconds(c)
    conn, token, took = c.connect("g1"), c.token(), []
    while (sent := time.time()) < began + seconds:
        like = {"id": time.time_ns() // 1000, "actor": 999_999, "time": T0, "type": "like", "post": {"author": 1, "id": 1}}
        status = c.call("g1", "POST", "/v1/events", [like], token=token, conn=conn)[0]
        took.append(1000 * (time.time() - sent) if status == 200 else 10_000)
        time.sleep(0.01)
    span = time.time() - began
    took.sort()
    figures = dict(
        pages=(sum(r.served for r in readers) - served) / span, row_cores=(c.cpu_seconds("row") - rows) / span, idle_cores=(idle_seconds(c) - idle) / span
    )
    return {
        name: round(value, 2)
        for name, value in dict(figures, write_p50=took[len(took) // 2], write_p90=took[len(took) * 9 // 10], write_p99=took[len(took) * 99 // 100]).items()
    }


def judge_move(c, path, subjects, connections):
    """Keeps the machine busy with pages, starts a move, and compares its first seconds with those before it."""
    c.require_groups()
    with Readers(c, "g1", path, subjects, connections) as one, Readers(c, "g2", path, subjects, connections) as other:
        readers = one, other
        time.sleep(20)  # for the compilers
        before = watch_load(c, readers, 5)
        say("before:", before)
        if before["pages"] < 500 or before["idle_cores"] > 0.6:
            raise SetUp("the pages do not keep the machine busy")
        if c.call("g1", "POST", "/v1/admin/migration/start", {})[0] != 202:
            raise SetUp("the move did not start")
        time.sleep(2)
        during = watch_load(c, readers, 5)
        say("in the move:", during)
        if "backfilling" not in c.states():
            raise SetUp("no shard is backfilling")
    taken = during["row_cores"] - before["row_cores"]
    saw = "requests left %.2f of 4 cores idle, and the backfill took %.2f; pages went from %d to %d a second, and the median write from %.1f to %.1f ms" % (
        before["idle_cores"],
        taken,
        before["pages"],
        during["pages"],
        before["write_p50"],
        during["write_p50"],
    )
    # The margin is for the row nodes' compilers and network threads, which are not idle threads.
    return taken < before["idle_cores"] + 0.6, saw


@contextlib.contextmanager
def shipped_proxy(c, kind, workers=2, connections=768):
    """Runs deploy/haproxy.cfg or deploy/nginx.conf before the east's gateways, and gives its URL. It takes plain HTTP, to spare the test's own cores.
    nginx's main file is Debian's in what matters: `worker_connections 768`, and a worker for each core."""
    gateways = [c.node(name)["url"].split("//")[1] for name in c.names("east", "gateway")]
    address = "%s:%d" % (c.node(c.names("east", "gateway")[0])["host"], c.port + 3000)
    c.put(c.top + "/feedshift-authority.pem", c.file["gateway_tls"]["authority"])
    with open(shipped(c.bin, "deploy/" + {"haproxy": "haproxy.cfg", "nginx": "nginx.conf"}[kind])) as file:
        text = re.sub(r"bind :8400.*", "bind " + address, file.read()).replace("listen 8400 ssl", "listen " + address)
    text = re.sub(r"(?m)^ *ssl_certificate.*$", "", text).replace("/etc/" + kind, c.top)
    for number, gateway in enumerate(gateways, 1):
        text = text.replace("10.1.0.%d:8400" % number, gateway)
    text = re.sub(r"(?m)^.*10\.1\.0\..*$", "", text)
    if kind == "nginx":
        text += "".join("%s_temp_path %s/nginx-%s;" % (k, c.top, k) for k in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        head = "daemon off; worker_processes %d; pid %s/nginx.pid; events { worker_connections %d; }" % (workers, c.top, connections)
        text = "%s http { access_log off;\n%s }" % (head, text)
    c.put(path := c.top + "/proxy.conf", text)
    command = ["haproxy", "-f", path] if kind == "haproxy" else ["nginx", "-e", c.top + "/proxy.log", "-c", path]
    process = subprocess.Popen(command, stderr=open(c.top + "/proxy.log", "ab"))
    try:
        if not until(lambda: c.get("http://" + address, "/readyz")[0] == 200, 30):
            raise SetUp("the proxy does not answer")
        yield "http://" + address
    finally:
        process.terminate()
        process.wait()


class WithGatewayHeap(Deployed):
    """One data center with HTTPS, whose gateways have two cores and so much heap."""

    def __init__(self, bin, heap_mb, gateways=1):
        lines = ["g%d east 2 gateway" % (i + 1) for i in range(gateways)] + ["e%d east 1 log,control,row" % i for i in (1, 2, 3)]
        super().__init__(bin, lines, "--store", "row", "--partitions", "2", "--shards", "2")
        self.heap_mb = heap_mb

    def shrink(self):
        super().shrink()
        self.edit(lambda f: [n.update(heap_mb=self.heap_mb) for n in f["nodes"] if n["roles"] == ["gateway"]])


def judge_watchers(c, url, count, subjects, rate=250):
    """Opens the watchers, and requires that other callers' pages and writes go on. A watcher may be refused."""
    if any(status != 200 for status, _, _ in app_calls(c, url, 3)):
        raise SetUp("calls fail without watchers")
    with Watchers(c, url, count, subjects, rate) as watchers:
        time.sleep(count / rate + 3)
        calls, seen = app_calls(c, url, 20), watchers.seen
    if seen["opened"] < 100:
        raise SetUp("the watchers did not open: %r" % seen)
    bad = [status for status, seconds, _ in calls if status != 200 or seconds > 1]
    saw = "beside %d watchers, %d of %d pages and writes failed or took over a second %s; %d watchers were open, and %d answers had been cut off" % (
        count,
        len(bad),
        len(calls),
        dict(collections.Counter(bad)),
        seen["open"],
        seen["ended"],
    )
    return len(bad) <= len(calls) // 50, saw


def own_shared_memory(mib):
    """Runs this script again in a mount namespace of its own, and gives that an empty /dev/shm. Needs the right to mount."""
    if not os.environ.get("HAS_OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "-m", "--propagation", "private", sys.executable, *sys.argv], dict(os.environ, HAS_OWN_MOUNTS="1"))
    if os.readlink("/proc/self/ns/mnt") == os.readlink("/proc/%d/ns/mnt" % os.getppid()):
        raise SetUp("this is not a mount namespace of its own")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%dm" % mib, "tmpfs", "/dev/shm"], check=True)


def judge_restart(c, dead, restarted, how):
    """With one machine dead, restarts the process of a second, and requires that the data center serves again."""
    c.save([checkin(1, 2)], "g1")
    time.sleep(8)
    c.stop(dead)
    c.save([checkin(1, 3)], "g1")
    time.sleep(2)
    c.stop(restarted, how=how)
    c.start(restarted)
    time.sleep(3)
    serves = until(lambda: c.call("g1", "POST", "/v1/events", [checkin(1, 4)])[0] == 200 and c.get("g1", "/v1/users/1/feed")[0] == 200, 20)
    return serves, "the data center serves again" if serves else "over 20 s after the restart, a page gets %d: %s" % c.get("g1", "/v1/users/1/feed")[:2]
