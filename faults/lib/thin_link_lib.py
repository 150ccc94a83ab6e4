"""Shared helper: an uplink of a fixed rate in front of the east's gateways, and an import over it."""

import contextlib
import json
import os
import socket
import subprocess
import threading
import time

from backup_lib import must
from fs import T0, ndjson


class ThinLink:
    """All connections share the rate. With a small buffer the sender feels the link, and a large one hides it, as a tunnel does."""

    def __init__(self, bytes_per_second, buffer=32768):
        self.rate, self.buffer, self.lock, self.free_at = bytes_per_second, buffer, threading.Lock(), 0

    def pump(self, source, sink, is_uplink):
        try:
            while data := source.recv(16384):
                if is_uplink:
                    with self.lock:
                        due = self.free_at = max(self.free_at, time.time()) + len(data) / self.rate
                    time.sleep(max(0, due - time.time()))
                sink.sendall(data)
        except OSError:
            pass
        for s in source, sink:
            with contextlib.suppress(OSError):
                s.shutdown(socket.SHUT_RDWR)
        source.close()

    def relay(self, to):
        listener = socket.socket()
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, self.buffer)
        listener.bind(("127.0.0.1", 0))
        listener.listen(256)

        def accept():
            while True:
                near, far = listener.accept()[0], socket.create_connection(to)
                threading.Thread(target=self.pump, args=(near, far, True), daemon=True).start()
                threading.Thread(target=self.pump, args=(far, near, False), daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        return "http://127.0.0.1:%d" % listener.getsockname()[1]

    def client_file(self, c):
        client = os.path.join(c.top, "client.json")
        must(c.run("tokens", "add", "loader", "--scope", "app", "--client-file", client))
        with open(client) as f:
            file = json.load(f)
        with open(client, "w") as f:
            json.dump(dict(file, east_gateways=[self.relay(c.address(g)) for g in c.names("east", "gateway")]), f)
        return client


def write_rows(c, count):
    """Edits of 2 KB each."""
    rows = os.path.join(c.top, "rows.ndjson")
    with open(rows, "wb") as f:
        f.write(
            ndjson(
                {"id": i, "actor": i % 500, "time": T0 + i, "type": "edit", "post": {"author": i % 500, "id": 10**9}, "text": "x" * 2000} for i in range(count)
            )
        )
    return rows


def import_over(c, client, rows, seconds, *flags):
    try:
        return subprocess.run([c.bin, "import", rows, "--config", client, *flags], capture_output=True, text=True, timeout=seconds)
    except subprocess.TimeoutExpired as e:
        return subprocess.CompletedProcess([], 124, "", (e.stderr or b"").decode())
