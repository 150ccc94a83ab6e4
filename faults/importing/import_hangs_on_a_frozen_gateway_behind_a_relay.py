"""`import` hangs for as long as one gateway is frozen, although the other one serves.

The command's 20 s limit covers only reading. A request of 2 MiB that does not fit the socket's buffers blocks in its write
with no limit. Loopback's huge packets give a socket buffers of megabytes, so the gateway is reached through a plain TCP relay
with Ethernet's packet size, as on a real network.

control: the same relay and frozen gateway, with a file so small that its request fits the buffers.
"""

import contextlib
import json
import os
import signal
import socket
import subprocess
import threading
import time

from backup_lib import CONTROL, last_line, set_up
from fs import T0, Cluster, checkin, launcher, ndjson, verdict

ROWS = 10 if CONTROL else 4000
bin = launcher()


def relay(to):
    listener = socket.socket()
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)  # the relay must add little room of its own
    listener.bind(("127.0.0.1", 0))
    listener.listen()

    def copy(a, b):
        with contextlib.suppress(OSError):
            for data in iter(lambda: a.recv(16384), b""):
                b.sendall(data)
            b.shutdown(socket.SHUT_WR)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.socket()
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            far.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768)
            far.connect(to)
            for pair in ((near, far), (far, near)):
                threading.Thread(target=copy, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


with set_up(), Cluster(bin, "--memory-gb", "4.5") as c:
    file, config, path = c.file, os.path.join(c.top, "relayed.json"), os.path.join(c.top, "edits.ndjson")
    next(n for n in file["nodes"] if n["name"] == "east-gateway-1")["url"] = "http://127.0.0.1:%d" % relay(c.address())
    with open(os.open(config, os.O_WRONLY | os.O_CREAT, 0o600), "w") as f:
        json.dump(file, f)
    with open(path, "wb") as f:
        f.write(
            ndjson(
                {"id": i, "actor": 5, "time": T0 + i, "type": "edit", "post": {"author": 5, "id": 10**9}, "text": os.urandom(800).hex()} for i in range(ROWS)
            )
        )
    pid = c.node("east-gateway-1")["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        c.save([checkin(1, 1)], "east-gateway-2")
        began = time.time()
        try:
            result = subprocess.run([bin, "import", path, "--config", config], capture_output=True, text=True, timeout=100)
        except subprocess.TimeoutExpired:
            status, body, _ = c.get("/v1/users/5/counters", "east-gateway-2")
            verdict(
                False,
                "import still ran after 100 s; the other gateway answers %d, with %s of %d rows saved"
                % (status, body["edits"] if status == 200 else "?", ROWS),
            )
        verdict(result.returncode == 0, "exit %d after %.0f s: %s" % (result.returncode, time.time() - began, last_line(result)))
    finally:
        os.kill(pid, signal.SIGCONT)
