"""A bulk write that reaches a gateway before it knows the row copies ends its process, so `dev` dies at each start while a client retries.

Control: the client's batch is small.
"""

import http.client
import json
import socket
import subprocess
import tempfile
import time

from fs import checkin, launcher
from loss_lib import CONTROL, need, run

STARTS = 6
BATCH = 5 if CONTROL else 500


def send(port, events):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=15)
    try:
        connection.request("POST", "/v1/events", json.dumps(events), {"Authorization": "Bearer t", "Content-Type": "application/json"})
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def main():
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    deaths = 0
    with tempfile.TemporaryDirectory() as folder:
        for start in range(STARTS):
            events = [checkin(actor, start) for actor in range(BATCH)]
            with subprocess.Popen([launcher(), "dev", "--dir", folder, "--token", "t", "--port", str(port)]) as dev:
                try:
                    deadline = time.time() + 60
                    while dev.poll() is None and send(port, events) != 200:
                        need(time.time() < deadline, "the write was not saved in a minute")
                        time.sleep(0.05)
                    deaths += dev.poll() is not None
                finally:
                    dev.terminate()
    return deaths == 0, "dev ended by itself in %d of %d starts" % (deaths, STARTS)


run(main)
