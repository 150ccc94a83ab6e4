"""While no gateway answers, a Java batcher's events fail, and `close` returns, within a few times `retryFor`.

Usage: SCRIPT bin/feedshift [control]. The client's two timeouts are a twentieth of their defaults, so the 24 s here stand for 8 minutes.
The gateway is frozen. In the control it is killed, so that connections are refused.
"""

import json
import os
import signal
import subprocess

from apps_lib import Dev, folder
from clients_lib import java
from operator_lib import SetUp, main
from paths import FIXTURES

PROGRAM = os.path.join(FIXTURES, "apps_Close.java")


def body(bin, control):
    with folder() as top, Dev(bin, top, "--dir", top + "/d") as dev:
        try:
            args = dev.url, dev.token, str(dev.process.pid), "KILL" if control else "STOP", "24"
            r = subprocess.run([*java(bin, PROGRAM), *args], capture_output=True, text=True, timeout=90)
        finally:
            dev.stop(signal.SIGKILL)
        if r.returncode:
            raise SetUp("the Java program failed: " + r.stderr[-1500:])
        got = json.loads(r.stdout.strip().split("\n")[-1])
        return not got["open"], "with a retryFor of 3 s, %(open)d of 9,000 events had no outcome after %(ms)d ms of close()" % got


main(body)
