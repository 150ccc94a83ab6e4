"""A cluster of four shards, for the scripts that load it from several threads."""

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

BIN, TOP, T0 = os.path.abspath(sys.argv[1]), tempfile.mkdtemp(prefix="fspromise-"), 1767225600000
D = TOP + "/c"


def run(*a, timeout=400):
    return subprocess.run([BIN, *a, "--dir", D], capture_output=True, text=True, timeout=timeout)


def must(*a):
    r = run(*a)
    if r.returncode:
        raise RuntimeError("%s failed: %s" % (a, r.stderr[-400:]))


def file():
    with open(D + "/cluster.json") as f:
        return json.load(f)


def nodes(dc, role=None):
    return [n for n in file()["nodes"] if n["dc"] == dc and (not role or role in n["roles"])]


def ours(n):  # guards against a reused pid
    try:
        return D in open("/proc/%d/cmdline" % n["pid"]).read()
    except OSError:
        return False


def send(ns, sig):
    [os.kill(n["pid"], sig) for n in ns if ours(n)]


def kill(ns):
    send(ns, signal.SIGKILL)
    while any(map(ours, ns)):
        time.sleep(0.05)
    time.sleep(0.3)


def call(dc, path, body=None, session=None):
    """Gives (status, body, headers). The status is 0 if there was no answer."""
    c = http.client.HTTPConnection("127.0.0.1", urllib.parse.urlparse(nodes(dc, "gateway")[0]["url"]).port, timeout=15)
    h = {"Authorization": "Bearer " + file()["admin_token" if "/admin/" in path else "app_token"], "Content-Type": "application/json"}
    try:
        c.request(
            "GET" if body is None else "POST", path, None if body is None else json.dumps(body), dict(h, **({"Feedshift-Session": session} if session else {}))
        )
        r = c.getresponse()
        raw = r.read()
        return r.status, json.loads(raw) if "json" in r.getheader("Content-Type", "") else raw.decode(), r.headers
    except (OSError, ValueError, http.client.HTTPException):
        return 0, {}, {}
    finally:
        c.close()


def checkin(actor, id, restaurant=7, time=None, **more):
    return dict({"id": id, "actor": actor, "time": time or T0 + id, "type": "checkin", "restaurant": restaurant}, **more)


def save(dc, events, step=2000):
    for i in range(0, len(events), step):
        for _ in range(200):
            status, body, headers = call(dc, "/v1/events", events[i : i + step])
            if status == 200:
                break
            time.sleep(0.25)
        else:
            raise RuntimeError("could not save: %s %s" % (status, body))
    return headers["Feedshift-Session"]


def metric(dc, node, name):
    status, text, _ = call(dc, "/v1/admin/nodes/%s/metrics" % node)
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(name)) if status == 200 else 0


def fullness(dc):
    return max(metric(dc, n["name"], "feedshift_control_list_fullness") for n in nodes(dc, "control"))


def up(list_heap_mb=None, shards=4):
    must("local", "up", "--memory-gb", "4.5", "--shards", str(shards))
    if list_heap_mb:  # a small heap only saves time
        must("local", "down")
        f = file()
        for n in f["nodes"]:
            if "list" in n["roles"]:
                n["heap_mb"] = list_heap_mb
        with open(D + "/cluster.json", "w") as out:
            json.dump(f, out)
        must("local", "up")


def main(test):
    try:
        broken, finding = test()
    finally:
        run("local", "down")
        shutil.rmtree(TOP, ignore_errors=True)
    print(finding)
    print("FAIL" if broken else "PASS")
    sys.exit(1 if broken else 0)
