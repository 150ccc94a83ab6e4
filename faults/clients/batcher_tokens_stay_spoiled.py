"""A Batcher keeps one session for all its users and never reads with it, so it never gets rid of a lost position.
Once it has saved one event that is then lost with its data center, the token of every later event of every user is spoiled:
reads with it get 503 while that side is down, and 409 "were lost" for ever after the refill.
control: the same loss and refill, but the app opens a new Batcher after the loss."""

import os
import shutil
import subprocess
import time

from clients_lib import CONTROL, App, main, warm
from fs import until


def body(c):
    warm(c)
    with App(c, "BatcherTokens.java") as app:
        if app.ask("users 3") != "ok ok ok":
            raise RuntimeError("the batcher does not work at all")
        c.run("local", "partition")
        time.sleep(4)
        if app.ask("users 1") != "ok":  # saved in the east, and not mirrored
            raise RuntimeError("the east did not take the write")
        east = c.names("east")
        c.kill(*east)
        c.run("local", "heal")
        if CONTROL:
            app.ask("new-batcher")
        until(lambda: c.get("/v1/users/1/feed", "west-gateway-1")[0] == 200, 30)
        down = app.ask("users 2").split()
        for name in east:
            folder = c.node(name)["data_dir"]
            shutil.rmtree(folder)
            os.mkdir(folder, 0o700)
        starts = [subprocess.Popen([c.bin, "local", "start", n, "--dir", c.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for n in east]
        for p in starts:
            p.wait()
        r = c.run("refill", "--dc", "east", timeout=240)
        if r.returncode:
            raise RuntimeError("refill failed: " + r.stderr[-500:])
        warm(c)
        time.sleep(5)
        after = app.ask("users 10").split()
        time.sleep(10)
        after += app.ask("users 10").split()
    if "unsaved" in down + after:
        raise RuntimeError("an event was not saved")
    bad = [r for r in after if r != "ok"]
    return len(bad) <= 1 and "ok" in down, (
        "new users' reads with the batcher's tokens: %s while the east was down; %d of 20 failed after the refill %s" % (down, len(bad), sorted(set(bad)))
    )


main(body)
