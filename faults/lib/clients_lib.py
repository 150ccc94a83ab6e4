"""Runs a small Java program that lies beside this file against the client's jar."""

import glob
import os
import subprocess
import sys
import traceback

from fs import Cluster, checkin, launcher, until, verdict
from paths import FIXTURES

CONTROL = sys.argv[2:] == ["control"]


def main(body):
    """Runs body(cluster), which gives (right, saw). A failed set-up exits with 2."""
    try:
        with Cluster(launcher(), "--memory-gb", "4.5") as c:
            right, saw = body(c)
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED", flush=True)
        sys.exit(2)
    verdict(right, saw)


def urls(c, dc):
    return ",".join(c.node(n)["url"] for n in c.names(dc, "gateway"))


def warm(c):
    """Waits until every gateway takes a write and answers a page."""
    for i, g in enumerate(c.names("east", "gateway") + c.names("west", "gateway")):
        c.save([checkin(1, i)], g)
        for _ in range(5):
            if not until(lambda: c.get("/v1/users/1/feed", g)[0] == 200, 60):
                raise RuntimeError(g + " does not serve")


def java(bin, source):
    """The command that runs one of this folder's programs with a release's client."""
    top = os.path.dirname(os.path.dirname(bin))
    folders = [os.path.join(top, p) for p in ("lib/client", "cli/target/feedshift/lib/client")]
    jars = next(j for j in (glob.glob(f + "/*.jar") for f in folders) if j)
    home = os.environ.get("JAVA_HOME")
    program = os.path.join(FIXTURES, source)
    return [os.path.join(home, "bin/java") if home else "java", "-Xmx300m", "-cp", ":".join(jars), program]


class App:
    """The program gets the east's and the west's URLs. It answers each line with one line."""

    def __init__(self, c, source):
        self.process = subprocess.Popen(
            [
                *java(c.bin, source),
                urls(c, "east"),
                urls(c, "west"),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=dict(os.environ, FEEDSHIFT_TOKEN=c.file["app_token"]),
        )

    def ask(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()
        answer = self.process.stdout.readline().strip()
        if not answer:
            raise RuntimeError("the Java program ended at: " + line)
        print("%s -> %s" % (line, answer[:400]), flush=True)
        return answer

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
