"""Two stand-in gateways behind a shipped proxy file."""

import contextlib
import http.client
import http.server
import json
import pathlib
import re
import ssl
import subprocess
import threading
import time
import types

from apps_lib import running, shipped
from operator_lib import Deployed
from proxy_lib import nginx

PROXY, GATEWAYS = 7000, (7001, 7002)


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        state = self.server.thawed_state()
        if state == "stopped":
            self.close_connection = True
            return
        serves = state == "ready" or self.path == "/healthz" or (state == "unready" and not self.path.startswith("/readyz"))
        self.send_response(200 if serves else 503)
        self.send_header("Feedshift-Got", "%s %d" % (self.command, len(body)))
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_POST(self):
        self.do_GET()

    def log_message(self, *_):
        pass


class Gateway(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, port, tls):
        super().__init__(("127.0.0.1", port), Handler)
        self.tls, self.state = tls, "ready"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def thawed_state(self):
        while self.state == "frozen":
            time.sleep(0.1)
        return self.state

    def finish_request(self, request, address):
        if self.thawed_state() != "stopped":
            with contextlib.suppress(OSError), self.tls.wrap_socket(request, server_side=True) as secured:
                super().finish_request(secured, address)


def proxy(bin, top, kind, third=None):
    """`third` is the port of one more gateway behind nginx."""
    text = pathlib.Path(shipped(bin, "deploy/nginx.conf" if kind == "nginx" else "deploy/haproxy.cfg")).read_text().replace("/etc/" + kind, top)
    if third:
        text = re.sub(r"(.*)10\.1\.0\.2:8400(.*\n)", r"\g<0>\g<1>127.0.0.1:%d\2" % third, text)
    for number, port in enumerate(GATEWAYS, 1):
        text = text.replace("10.1.0.%d:8400" % number, "127.0.0.1:%d" % port)
    if kind == "nginx":
        return nginx(types.SimpleNamespace(top=top, put=Deployed.put), PROXY, text.replace("listen 8400", "listen 127.0.0.1:%d" % PROXY))
    Deployed.put(top + "/haproxy.cfg", text.replace("bind :8400", "bind 127.0.0.1:%d" % PROXY))
    return running(["haproxy", "-f", top + "/haproxy.cfg"], PROXY, stderr=subprocess.DEVNULL)


def outcome(tls, method, path, body, headers):
    """Waits as long as the shipped clients do."""
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", PROXY, timeout=10, context=tls)) as connection:
        try:
            connection.request(method, path, body, headers)
            answer = connection.getresponse()
        except OSError as e:
            return type(e).__name__
        is_whole = answer.getheader("Feedshift-Got") == "%s %d" % (method, len(body or b""))
        return "changed" if answer.status == 200 and not is_whole else answer.status


def certificates(top):
    """Gives the TLS contexts of a gateway and of a caller."""
    pem, authority = top + "/feedshift.pem", top + "/feedshift-authority.pem"
    request = "req -x509 -nodes -newkey rsa:2048 -subj /CN=gateway -addext subjectAltName=DNS:feedshift-gateway,IP:127.0.0.1"
    subprocess.run(["openssl", *request.split(), "-keyout", pem, "-out", authority], check=True, capture_output=True)
    Deployed.put(pem, pathlib.Path(authority).read_text() + pathlib.Path(pem).read_text())
    serving, calling = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.create_default_context(cafile=authority)
    serving.load_cert_chain(pem)
    return serving, calling


def scripted(gateways, answer):
    """Has the gateways answer each write with the status and the document that `answer` gives, as ready gateways."""

    class Scripted(Handler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            status, document = answer()
            text = json.dumps(document).encode()
            self.send_response(status)
            self.send_header("Feedshift-Ready", "true")
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

    for gateway in gateways:
        gateway.RequestHandlerClass = Scripted


def write(tls):
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", PROXY, timeout=30, context=tls)) as connection:
        connection.request("POST", "/v1/events", b"{}")
        answer = connection.getresponse()
        return answer.status, json.load(answer)
