"""`nodes replace` gives a gateway another HTTP port, and its output names neither the new URL nor the client files that now have a dead one.
Starts no node; the command only probes the old loopback port 21802. Exits 1 while the fault is present."""

import json
import os
import subprocess
import sys
import tempfile

FS = os.path.abspath(sys.argv[1])
with tempfile.TemporaryDirectory() as d:
    run = lambda *a: subprocess.run([FS, *a], cwd=d, check=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    open(d + "/hosts", "w").write("".join(f"{dc[0]}{i} {dc} 1 host=127.0.0.1 memory=1\n" for dc in ("east", "west") for i in (1, 2, 3, 4)))
    run("deploy", "hosts", "--out", "c.json", "--port", "21800", "--http-port", "21850", "--data-dir", d)
    url = lambda: next(n["url"] for n in json.load(open(d + "/c.json"))["nodes"] if n["name"] == "e3")
    old = url()
    out = run("nodes", "replace", "e3", "--host", "127.0.0.3", "--config", "c.json")
    print(old, "->", url())
    print(out)
    sys.exit(0 if url() in out or url().split(":")[-1] == old.split(":")[-1] else 1)
