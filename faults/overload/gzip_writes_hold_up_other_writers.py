"""One client sends 1,000 valid gzip writes at once, each of under 8 MiB when inflated. They count as small bodies, and wait for the
parser in one queue that has no bound in time, even after their client has gone. Another user's review of 20 KB then gets no answer
for over 10 s, since every body over 16 KiB joins that queue. The gateway stays ready.
control: the 1,000 gzip writes hold one event each."""

import gzip
import resource
import socket
import time

from clients_lib import CONTROL, main, warm
from fs import T0, ndjson, until


def review(id):
    return [{"id": id, "actor": 5, "time": T0, "type": "review", "restaurant": 7, "rating": 5, "text": "Best dosa. " * 1900}]


def body(c):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    warm(c)
    c.save(review(0))
    edit = {"id": 1, "actor": 66, "time": T0, "type": "edit", "post": {"author": 66, "id": 0}, "text": "\n" * 16000}
    packed = gzip.compress(ndjson([edit] * (1 if CONTROL else 255)))
    if not until(lambda: c.post(packed, headers={"Content-Encoding": "gzip"})[0] == 200, 30):
        raise RuntimeError("the heavy write is not taken")
    request = (
        "POST /v1/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: application/x-ndjson\r\n"
        "Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % (c.file["app_token"], len(packed))
    ).encode() + packed
    sockets = [socket.create_connection(c.address()) for _ in range(1000)]
    for s in sockets:
        s.sendall(request)
    time.sleep(2)
    for s in sockets:
        s.close()
    got = [c.post(review(id), timeout=10)[0] for id in (1, 2, 3)]
    return got == [200] * 3, (
        "after 1,000 writes of %d bytes, another user's three reviews got %s (0 is no answer in 10 s); /readyz %d" % (len(packed), got, c.get("/readyz")[0])
    )


main(body)
