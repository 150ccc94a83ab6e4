"""Builds an earlier release from this checkout's history."""

import contextlib
import pathlib
import subprocess
import tempfile


@contextlib.contextmanager
def built(commit):
    """Gives that commit's launcher."""
    with tempfile.TemporaryDirectory() as folder:
        checkout, launcher = pathlib.Path(__file__).resolve().parents[1], folder + "/bin/feedshift"
        for command in ["git", "clone", "-q", checkout, folder], ["git", "-C", folder, "checkout", "-q", commit], [launcher, "--version"]:
            subprocess.run(command, check=True)
        yield launcher
