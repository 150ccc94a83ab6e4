"""`dev` is killed in mid-purge under a load whose every answer is checked, views included. Its export must then hold each saved event once."""

import socket
import subprocess
import tempfile
import time
import urllib.request

from fs import launcher
from loss_lib import need, run
from towns_lib import Towns

KILLS = 3


def admin(url, body=None):
    request = urllib.request.Request(url, body, {"Authorization": "Bearer t", "Content-Type": "application/json"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as answer:
        return answer.read().decode()


def main():
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    url = "http://127.0.0.1:%d" % port
    towns = Towns({"east": [url]}, "t", count=6, seed=1, views=("likes", "graph"))
    towns.start()
    with tempfile.TemporaryDirectory() as folder:
        for kills in range(KILLS + 1):
            with subprocess.Popen([launcher(), "dev", "--dir", folder, "--token", "t", "--port", str(port)], stdout=subprocess.PIPE) as dev:
                try:
                    need(dev.stdout.readline(), "dev ended before it was ready")
                    time.sleep(4)
                    admin(url + "/v1/admin/purge/start", b"{}")
                    time.sleep(0.3 * (kills + 1))
                    if kills == KILLS:
                        towns.stop()
                        towns.read_everything()
                        towns.check_export(admin(url + "/v1/admin/export").splitlines())
                finally:
                    dev.kill()
    return not towns.wrong, towns.summary()


run(main)
