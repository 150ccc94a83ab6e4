"""P99, P100, and CHANGELOG's "slow uploads no longer harm other callers". One client on a link of 4 Mbit/s sends 32 valid writes
of 1 MB or 80 KB side by side, each in 40 s. A body now takes its declared length from the budget with its first byte, one of up to 1 MiB may
fill all of it, and an upload that will end within 60 s is never closed. So every other write of over 64 KiB gets 429 all that time.
control: only 4 of these writes."""

import collections
import contextlib
import socket
import threading
import time

from backup_lib import CONTROL, like, set_up
from clients_lib import warm
from fs import T0, Cluster, launcher, ndjson, verdict

SECONDS, STEPS = 40, 200
SIZES = [1_045_000] * 18 + [80_000] * 14

with set_up(), Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4") as c:
    warm(c)
    done = threading.Event()
    head = "POST /v1/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: application/x-ndjson\r\n" % c.file["app_token"]
    address = c.address()

    def upload(actor: int, size: int) -> None:
        body = ndjson(like(actor, i, T0) for i in range(size // 116)).ljust(size, b"\n")
        with contextlib.suppress(OSError), socket.create_connection(address) as s:
            s.sendall((head + "Content-Length: %d\r\n\r\n" % len(body)).encode())
            for step in range(STEPS):
                s.sendall(body[step * len(body) // STEPS : (step + 1) * len(body) // STEPS])
                if done.wait(SECONDS / STEPS):
                    return

    threads = [threading.Thread(target=upload, args=(1000 + i, size)) for i, size in enumerate(SIZES[:4] if CONTROL else SIZES)]
    for thread in threads:
        thread.start()
        time.sleep(0.05)
    time.sleep(3)
    got: collections.Counter[str] = collections.Counter()
    for id in range(0, 15000, 1000):
        reviews = [{"id": id + i, "actor": 6, "time": T0, "type": "review", "restaurant": 7, "rating": 5, "text": "x" * 30000} for i in range(3)]
        for what, events in ("1,000 likes", [like(5, id + i, T0) for i in range(1000)]), ("3 reviews", reviews):
            got["%s: %d" % (what, c.post(events)[0])] += 1
        time.sleep(1)
    done.set()
    heap = c.node("east-gateway-1")["heap_mb"]
verdict(all(key.endswith("200") for key in got), "over 15 s, other users' writes got %s; the gateway's heap is %d MiB" % (dict(sorted(got.items())), heap))
