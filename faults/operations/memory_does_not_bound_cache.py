"""A node planned with memory=1 in the hosts file takes a cache limit of many GiB on a larger machine.
Starts one node on loopback ports 21801 and 21851. Needs a machine of 32 GiB or more. Exits 1 while the fault is present."""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request

FS = os.path.abspath(sys.argv[1])
with tempfile.TemporaryDirectory() as d:
    open(d + "/hosts", "w").write("".join(f"{dc[0]}{i} {dc} 1 host=127.0.0.1 memory=1\n" for dc in ("east", "west") for i in (1, 2, 3, 4)))
    subprocess.run(
        [FS, "deploy", "hosts", "--out", "c.json", "--no-tls", "--port", "21800", "--http-port", "21850", "--data-dir", d],
        cwd=d,
        check=True,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    node = next(n for n in json.load(open(d + "/c.json"))["nodes"] if "row" in n["roles"] and n.get("url"))
    p = subprocess.Popen([FS, "node", "--config", "c.json", "--name", node["name"]], cwd=d, stderr=subprocess.DEVNULL)
    try:
        text = ""
        for _ in range(60):
            try:
                text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(node["url"] + "/metrics", timeout=5).read().decode()
                break
            except OSError:
                time.sleep(1)
    finally:
        p.terminate()
        p.wait()
    heap, cache = (float(re.search(rf"^feedshift_node_{k}_limit_bytes (\S+)", text, re.M)[1]) / 2**30 for k in ("heap", "cache"))
    print(f"memory=1 gave a heap of {heap:.2f} GiB and a cache limit of {cache:.1f} GiB")
    sys.exit(1 if heap + cache > 1 else 0)
