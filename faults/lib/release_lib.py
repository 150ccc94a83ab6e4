"""Builds an earlier release from this checkout's history, and upgrades its clusters."""

import contextlib
import signal
import subprocess

from paths import ROOT

LAST_RELEASE = "6846099f"  # 0.9.3, the only earlier one that runs beside this release


@contextlib.contextmanager
def built(commit):
    """Gives that commit's launcher."""
    folder = subprocess.run(["%s/system-tests/build-release" % ROOT, commit], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
    yield folder + "/bin/feedshift"


def upgrade_stopped(c, bin, names=None):
    """Stops the nodes together, and starts them on another release. By default these are all nodes."""
    names = names or c.names()
    c.stop(*names, how=signal.SIGTERM)
    c.bin = bin
    for name in names:
        c.start(name)
    c.await_ready(names)
