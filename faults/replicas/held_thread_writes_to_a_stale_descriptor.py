"""Under ZGC, a thread that lost its core at the start of a write could take another number for the file's descriptor.

An agent holds some writes there while the collector runs often. With `control`, no write is held.
"""

import glob
import os
import pathlib
import subprocess
import tempfile
import time

from fs import Cluster, checkin, launcher, verdict
from paths import FIXTURES
from stores_lib import is_control, run

LOAD_SECONDS = 30
COLLECTIONS = "-XX:ZCollectionIntervalMinor=0.05 -XX:+UnlockDiagnosticVMOptions -XX:+ZStressRelocateInPlace -XX:ZFragmentationLimit=0"


def main():
    with tempfile.TemporaryDirectory() as top:
        agent, headers = os.path.join(top, "held_write.so"), os.path.join(os.environ["JAVA_HOME"], "include")
        subprocess.run(["cc", "-shared", "-fPIC", "-I" + headers, "-I" + headers + "/linux", "-o", agent, FIXTURES / "held_write.c"], check=True)
        options = "" if is_control() else f"-agentpath:{agent}=4:150"
        # With so much memory, the log nodes use ZGC.
        with Cluster(launcher(), "--memory-gb", "9.5", env={"FEEDSHIFT_JAVA_OPTS": f"{COLLECTIONS} {options}"}) as c:
            command = pathlib.Path("/proc/%d/cmdline" % c.node("east-log-1")["pid"]).read_text()
            assert "UseZGC" in command, command
            saved, end = 0, time.time() + LOAD_SECONDS
            while time.time() < end:
                saved += 50 * (c.post([checkin(1 + n % 50, n, text="x" * 2000) for n in range(saved, saved + 50)])[0] == 200)
            logs = [pathlib.Path(log).read_text(errors="replace") for log in glob.glob(c.dir + "/logs/*.log")]
            failures = sum(log.count("Bad file descriptor") for log in logs)
            verdict(saved > 0 and failures == 0, f"{saved} events were saved, and the logs name a bad descriptor {failures} times")


run(main)
