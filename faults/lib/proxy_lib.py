"""nginx in front of a deployed cluster."""

import contextlib
import socket
import subprocess

from fs import until
from operator_lib import SetUp


def listens(port):
    with socket.socket() as s:
        return s.connect_ex(("127.0.0.1", port)) == 0


def servers(c, dc, suffix=""):
    return "".join("server %s %s;" % (c.node(g)["url"].split("//")[1], suffix) for g in c.names(dc, "gateway"))


@contextlib.contextmanager
def nginx(c, port, http):
    """Runs nginx with its defaults, but for the given part of its http block."""
    http += "".join("%s_temp_path %s/nginx-%s;" % (k, c.top, k) for k in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    c.put(c.top + "/nginx.conf", "daemon off; master_process off; pid %s/nginx.pid; events {} http { access_log off; %s }" % (c.top, http))
    process = subprocess.Popen(["nginx", "-e", c.top + "/nginx.log", "-c", c.top + "/nginx.conf"])
    try:
        if not until(lambda: listens(port), 20):
            raise SetUp("nginx does not listen")
        yield
    finally:
        process.terminate()
        process.wait()
