"""Builds an earlier release from this checkout's history."""

import contextlib
import subprocess
import tempfile

from paths import ROOT


@contextlib.contextmanager
def built(commit):
    """Gives that commit's launcher."""
    with tempfile.TemporaryDirectory() as folder:
        checkout, launcher = ROOT, folder + "/bin/feedshift"
        for command in ["git", "clone", "-q", checkout, folder], ["git", "-C", folder, "checkout", "-q", commit], [launcher, "--version"]:
            subprocess.run(command, check=True)
        yield launcher
