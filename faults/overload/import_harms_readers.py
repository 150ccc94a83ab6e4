"""An import of long edits to one post delays or fails other users' reads on the row store; the docs say it slows "itself and nobody else".
Timing-dependent: seen on 3 cores. Usage: SCRIPT path/to/bin/feedshift [running-local-dir]. Exits 1 if a read fails or takes over 1 s."""

import contextlib
import gzip
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

FS = os.path.abspath(sys.argv[1])


@contextlib.contextmanager
def cluster():
    """A throwaway local cluster, or the running local cluster in argv[2]."""
    own = len(sys.argv) < 3
    d = tempfile.mkdtemp(prefix="fs-user-") if own else sys.argv[2]
    try:
        if own:
            subprocess.run([FS, "local", "up", "--dir", d], check=True, stdout=subprocess.DEVNULL)
        c = json.load(open(d + "/cluster.json"))
        url = next(n["url"] for n in c["nodes"] if n["dc"] == "east" and n.get("url"))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def call(path, body=None):
            r = urllib.request.Request(
                url + path, body and json.dumps(body).encode(), {"Authorization": "Bearer " + c["app_token"], "Content-Type": "application/json"}
            )
            for _ in range(40):
                try:
                    return json.load(opener.open(r, timeout=15))
                except urllib.error.HTTPError as e:
                    if e.code not in (429, 503):
                        raise
                    time.sleep(0.5)
            raise SystemExit("the cluster does not answer")

        call.dir, call.url, call.token, call.opener = d, url, c["app_token"], opener
        yield call
    finally:
        if own:
            subprocess.run([FS, "local", "down", "--dir", d], stdout=subprocess.DEVNULL)
            shutil.rmtree(d, ignore_errors=True)


now = lambda: int(time.time() * 1000)
ME, FRIEND, OTHER, PLACE = (now() * 10 + i for i in range(4))

with cluster() as call, tempfile.TemporaryDirectory() as tmp:
    subprocess.run([FS, "migrate", "start", "--wait", "--dir", call.dir], check=True, stdout=subprocess.DEVNULL)
    t = now() - 10**6
    with gzip.open(tmp + "/edits.ndjson.gz", "wt", compresslevel=1) as f:
        f.write(json.dumps(dict(actor=ME, id=1, time=t, type="review", restaurant=PLACE, rating=3, text="x")) + "\n")
        for i in range(9000):
            f.write(json.dumps(dict(actor=ME, id=2 + i, time=t + i, type="edit", post=dict(author=ME, id=1), text=f"menu item {i:08} " * 1650)) + "\n")

    def watch(go_on):
        times, failed = [], 0
        while go_on():
            r = urllib.request.Request(f"{call.url}/v1/users/{random.randrange(1000)}/feed", headers={"Authorization": "Bearer " + call.token})
            began = time.time()
            try:
                call.opener.open(r, timeout=15).read()
            except OSError:
                failed += 1
            times.append(time.time() - began)
            time.sleep(0.02)
        print(f"{len(times)} reads, {failed} failed, slowest {max(times):.2f} s")
        return failed or max(times) > 1

    end = time.time() + 5
    print("before:", end=" ")
    watch(lambda: time.time() < end)
    p = subprocess.Popen([FS, "import", tmp + "/edits.ndjson.gz", "--dir", call.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    print("during:", end=" ")
    harmed = watch(lambda: p.poll() is None)
    print("import exit code", p.returncode)
sys.exit(1 if harmed else 0)
