"""P99, P125: a heavy import is slowed, and ends. `import --parallel 32` from a machine with an uplink of 40 Mbit/s saves
next to nothing and gives up on a healthy, idle cluster. Its half-sent bodies fill the gateways' budget, and the gateways then
close every upload that has taken 2 s, which is all of them, round after round.
control: the same file over the same link with the default --parallel 4."""

import contextlib
import json
import os
import socket
import subprocess
import threading
import time

from backup_lib import CONTROL, last_line, must, set_up
from fs import T0, Cluster, launcher, ndjson, verdict

BYTES_PER_SECOND, ROWS = 5e6, 60000
link, free_at = threading.Lock(), [0]


def pump(source, sink, is_uplink):
    try:
        while data := source.recv(16384):
            if is_uplink:
                with link:
                    due = free_at[0] = max(free_at[0], time.time()) + len(data) / BYTES_PER_SECOND
                time.sleep(max(0, due - time.time()))
            sink.sendall(data)
    except OSError:
        pass
    for s in source, sink:
        with contextlib.suppress(OSError):
            s.shutdown(socket.SHUT_RDWR)
    source.close()


def relay(to):
    """Ethernet's packet size and small buffers, so that the sender feels the link as it would a real one."""
    listener = socket.socket()
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    listener.bind(("127.0.0.1", 0))
    listener.listen(256)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection(to)
            threading.Thread(target=pump, args=(near, far, True), daemon=True).start()
            threading.Thread(target=pump, args=(far, near, False), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return "http://127.0.0.1:%d" % listener.getsockname()[1]


bin = launcher()
with set_up(), Cluster(bin, "--memory-gb", "4.5") as c:
    client, rows = os.path.join(c.top, "client.json"), os.path.join(c.top, "rows.ndjson")
    must(c.run("tokens", "add", "loader", "--scope", "app", "--client-file", client))
    with open(client) as f:
        file = json.load(f)
    with open(client, "w") as f:
        json.dump(dict(file, east_gateways=[relay(c.address(g)) for g in c.names("east", "gateway")]), f)
    with open(rows, "wb") as f:
        f.write(
            ndjson(
                {"id": i, "actor": i % 500, "time": T0 + i, "type": "edit", "post": {"author": i % 500, "id": 10**9}, "text": "x" * 2000} for i in range(ROWS)
            )
        )
    time.sleep(2)
    began = time.time()
    try:
        r = subprocess.run([bin, "import", rows, "--config", client, "--parallel", "4" if CONTROL else "32"], capture_output=True, text=True, timeout=200)
    except subprocess.TimeoutExpired as e:
        r = subprocess.CompletedProcess([], 124, "", (e.stderr or b"").decode())
    closed = [line for g in c.names("east", "gateway") for line in c.get("/metrics", g)[1].split("\n") if 'limit="slow_clients"' in line]
    verdict(
        r.returncode == 0,
        "import of %d rows (%.0f s of the link) exited with %d after %.0f s: %s; %s; %d uploads were closed as slow"
        % (
            ROWS,
            os.path.getsize(rows) / BYTES_PER_SECOND,
            r.returncode,
            time.time() - began,
            r.stdout.strip(),
            last_line(r)[-160:],
            sum(float(line.split()[-1]) for line in closed),
        ),
    )
