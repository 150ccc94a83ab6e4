"""Shared helper: a small S3 stand-in on loopback, and ways to give a local cluster an archive."""

import http.server
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time

import fs


class Bucket:
    """Keeps objects in memory. `on_put` and `on_get` may answer in its place, and then return True."""

    def __init__(self):
        self.objects, self.calls, self.on_put, self.on_get = {}, [], None, None
        bucket = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def reply(self, status, body=b"", **headers):
                self.send_response(status)
                for k, v in headers.items():
                    self.send_header(k.replace("_", "-"), v)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)
                return True

            def refuse(self, status, code, text):
                xml = "<?xml version='1.0'?><Error><Code>%s</Code><Message>%s</Message></Error>" % (code, text)
                return self.reply(status, xml.encode(), Content_Type="application/xml")

            def do_PUT(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                bucket.calls.append(("PUT", self.path, len(body), dict(self.headers)))
                if not (bucket.on_put and bucket.on_put(self, body)):
                    bucket.objects[self.path] = body
                    self.reply(200, ETag='"0"')

            def do_GET(self):
                bucket.calls.append(("GET", self.path, self.headers["Range"], None))
                body = bucket.objects.get(self.path)
                if bucket.on_get and bucket.on_get(self, body):
                    return
                if body is None:
                    return self.refuse(404, "NoSuchKey", "no such object")
                a, b = map(int, re.findall(r"\d+", self.headers["Range"]))
                if a >= len(body):
                    return self.refuse(416, "InvalidRange", "past the end")
                part = body[a : b + 1]
                self.reply(206, part, Content_Range="bytes %d-%d/%d" % (a, a + len(part) - 1, len(body)))

        class Server(http.server.ThreadingHTTPServer):
            def handle_error(self, *_):
                pass

        for port in random.sample(range(22000, 22400), 50):
            try:
                self.server = Server(("127.0.0.1", port), Handler)
                break
            except OSError:
                pass
        self.port = port
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def setting(self, local_mb, **more):
        return dict(
            {
                "local_mb": local_mb,
                "endpoint": "http://127.0.0.1:%d" % self.port,
                "region": "us-east-1",
                "bucket": "feeds",
                "access_key": "test-access",
                "secret_key": "test-secret",
            },
            **more,
        )


def write_archive(c, **per_dc):
    file = c.file
    file["archive"] = per_dc
    path = os.path.join(c.dir, "cluster.json")
    with open(path + ".edit", "w") as f:
        json.dump(file, f)
    os.chmod(path + ".edit", 0o600)
    os.rename(path + ".edit", path)


def set_archive(c, **per_dc):
    write_archive(c, **per_dc)
    c.kill(*[n for dc in per_dc for n in c.names(dc, "log")])
    c.up()


def metric(c, node, name):
    status, text, _ = c.get("/v1/admin/nodes/%s/metrics" % node, gateway=node[:4] + "-gateway-1")
    values = re.findall(r"^%s(?:\{[^}]*\})? (\S+)$" % name, text, re.M) if status == 200 else []
    return sum(map(float, values)) if values else None


def bulk(c, megabytes, first=0, gateway="east-gateway-1"):
    """Saves edits of posts that never come: much log, and little work for the stores. Gives their number."""
    count = megabytes * 50
    for i in range(first, first + count, 50):
        c.save(
            [
                {
                    "id": j,
                    "actor": 500 + j % 16,
                    "time": fs.T0 + j,
                    "type": "edit",
                    "post": {"author": 500 + j % 16, "id": 10**9},
                    "text": os.urandom(10000).hex(),
                }
                for j in range(i, i + 50)
            ],
            gateway,
        )
    return count


class LoneNode:
    """One log node of a deployed cluster on loopback. It probes its archive as soon as it starts."""

    def __init__(self, bin):
        self.bin, self.top, self.port = bin, tempfile.mkdtemp(prefix="fsbug-"), 22000 + 20 * random.randrange(20, 45)
        with open(self.top + "/hosts", "w") as f:
            f.writelines("%s%d %s 1 host=127.0.0.1 memory=1\n" % (dc[0], i, dc) for dc in ("east", "west") for i in range(4))
        subprocess.run(
            [
                bin,
                "deploy",
                self.top + "/hosts",
                "--out",
                self.top + "/c.json",
                "--no-tls",
                "--port",
                str(self.port),
                "--http-port",
                str(self.port + 10),
                "--data-dir",
                self.top + "/data",
            ],
            check=True,
            capture_output=True,
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        shutil.rmtree(self.top, ignore_errors=True)

    def probe(self, bucket, setting, env=None, seconds=60):
        """Gives ("works" | "unusable" | "exit N" | "silent", the node's log)."""
        with open(self.top + "/c.json") as f:
            file = json.load(f)
        file["archive"] = {"east": setting}
        with open(self.top + "/c.json", "w") as f:
            json.dump(file, f)
        name = next(n["name"] for n in file["nodes"] if n["dc"] == "east" and "log" in n["roles"])
        del bucket.calls[:]
        with open(self.top + "/log", "w+") as log:
            p = subprocess.Popen(
                [self.bin, "node", "--config", self.top + "/c.json", "--name", name], stdout=log, stderr=log, env=dict(os.environ, **(env or {}))
            )
            text = lambda: open(log.name, errors="replace").read()

            def state():
                if p.poll() is not None:
                    return "exit %d" % p.returncode
                if "archive cannot be used" in text():
                    return "unusable"
                return any(call[0] == "GET" for call in bucket.calls) and "works"

            try:
                if fs.until(state, seconds) == "works":
                    time.sleep(1)
                return state() or "silent", text()
            finally:
                p.kill()
                p.wait()
