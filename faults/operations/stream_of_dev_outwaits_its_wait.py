"""Promise (docs/streams.md): `wait` is "how many seconds to wait if there is no event yet, from 0 to 30", and a proxy need only let such a call stay
silent for 45 seconds. `dev` "serves the whole API" (docs/cli.md), and the manual's examples send wait=30 to it.

Trigger: one call for the stream with wait=30 to a `feedshift dev` that has no other traffic. It is answered after about ten minutes, so the manual's
search index and both clients time out instead.
Control: another client reads a counter every five seconds meanwhile.
"""

import http.client
import json
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time

from operator_lib import SetUp, main

WAIT, PATIENCE = 30, 60


def body(bin, is_control):
    top = tempfile.mkdtemp(prefix="fsdev-")
    dev = subprocess.Popen([bin, "dev", "--port", "0", "--token", "demo", "--dir", os.path.join(top, "d")], stdout=subprocess.PIPE, text=True)
    over = threading.Event()
    try:
        port = next((int(m[1]) for line in dev.stdout if (m := re.search(r"Ready at \S+:(\d+)", line))), None)
        if port is None:
            raise SetUp("dev did not start")

        def get(path, timeout=10):
            conn = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
            try:
                conn.request("GET", path, headers={"Authorization": "Bearer demo"})
                answer = conn.getresponse()
                return answer.status, json.loads(answer.read())
            finally:
                conn.close()

        status, page = get("/v1/stream?after=now")
        if status != 200:
            raise SetUp("the stream gave %d %r" % (status, page))
        began = time.time()
        status, page = get("/v1/stream?after=%s&wait=2" % page["position"])
        if status != 200 or page["events"] or not 1.9 < time.time() - began < 5:
            raise SetUp("a short wait gave %d %r after %.1f s" % (status, page, time.time() - began))

        def keep_awake():
            while not over.wait(5):
                get("/v1/users/1/counters")

        if is_control:
            threading.Thread(target=keep_awake, daemon=True).start()
        began = time.time()
        try:
            status, page = get("/v1/stream?after=%s&wait=%d" % (page["position"], WAIT), PATIENCE)
        except TimeoutError:
            return False, "a call for the stream with wait=%d had no answer after %d s" % (WAIT, PATIENCE)
        took = time.time() - began
        return status == 200 and took < 45, "a call for the stream with wait=%d got %d after %.1f s" % (WAIT, status, took)
    finally:
        over.set()
        dev.terminate()
        dev.wait()
        shutil.rmtree(top, ignore_errors=True)


main(body)
