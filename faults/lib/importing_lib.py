"""What the scripts about imports into `dev` share."""

import contextlib
import os
import shutil
import subprocess

from apps_lib import Dev, folder, running, shipped

REDIS_PORT = 7001


class Desk:
    """An empty `feedshift dev`, and a folder to run commands in."""

    def __init__(self, bin, top, dev):
        self.bin, self.top, self.dev = bin, top, dev
        self.importing = [bin, "import", "--dir", top + "/dev"]
        self.move = ["/usr/bin/python3", top + "/move.py"]
        self.env = dict(os.environ, REDIS_URL="redis://127.0.0.1:%d" % REDIS_PORT, URL=dev.url, TOKEN=dev.token, no_proxy="*")

    def run(self, *command, **more):
        return subprocess.run(command, cwd=self.top, env=self.env, capture_output=True, text=True, errors="replace", timeout=90, **more)

    def read(self, path):
        return self.dev.get(path)[1]

    def redis(self, *lines):
        return self.run("redis-cli", "-p", str(REDIS_PORT), input="\n".join(lines), check=True).stdout.strip()

    def change(self, key, *words):
        self.run("redis-cli", "-p", str(REDIS_PORT), "--eval", shipped(self.bin, "docs/redis/change.lua"), key, ",", *words, check=True)

    def fit_move(self, line):
        """Adds a line to the settings of this desk's move.py, as its user would."""
        with open(self.move[1]) as script:
            text = script.read()
        with open(self.move[1], "w") as script:
            script.write(text.replace("\nSTAGE, ", "\n" + line + "\nSTAGE, ", 1))


@contextlib.contextmanager
def desk(bin):
    with folder() as top, Dev(bin, top, "--dir", top + "/dev") as dev:
        yield Desk(bin, top, dev)


@contextlib.contextmanager
def desk_with_redis(bin):
    with desk(bin) as d:
        shutil.copy(shipped(bin, "docs/redis/move.py"), d.top)
        with running(["redis-server", "--bind", "127.0.0.1", "--port", str(REDIS_PORT), "--dir", d.top], REDIS_PORT, stdout=subprocess.DEVNULL):
            yield d


def verdict(checks):
    """Takes what must hold, each with whether it does."""
    wrong = [what for what, holds in checks.items() if not holds]
    return not wrong, "it does not hold that " + "; nor that ".join(wrong) if wrong else "all %d checks hold" % len(checks)
