"""Further helpers: copies of disks, starts that do not wait, and nodes that are run by hand."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback

from fs import T0, alive, until, verdict

CONTROL = "control" in sys.argv[2:]
EAST, WEST = "east-gateway-1", "west-gateway-1"
SMALL = ("--memory-gb", "4.5", "--shards", "2")
BEGAN = time.time()


def say(*words):
    print("%5.1f s " % (time.time() - BEGAN), *words, flush=True)


def need(condition, why):
    if not condition:
        raise RuntimeError(why)
    return condition


def run(main):
    """Runs main(), which gives (right, what it saw). Any exception is a failure of the set-up."""
    try:
        right, saw = main()
    except Exception as e:
        traceback.print_exc()
        print("SET-UP FAILED: %s" % e, flush=True)
        sys.exit(2)
    verdict(right, saw)


def detail(answer):
    return "%d %s" % (answer[0], answer[1].get("detail", answer[1]) if isinstance(answer[1], dict) else answer[1])


def folder(c, name):
    return c.node(name)["data_dir"]


def signal_all(c, names, which):
    for pid in [c.node(name)["pid"] for name in names]:
        os.kill(pid, which)


def snapshot(c, names, suffix=".old"):
    """Copies the nodes' disks as they are at one moment."""
    signal_all(c, names, signal.SIGSTOP)
    time.sleep(0.1)
    try:
        for name in names:
            shutil.copytree(folder(c, name), folder(c, name) + suffix)
    finally:
        signal_all(c, names, signal.SIGCONT)


def put_back(c, names, suffix=".old", keep=".newest"):
    for name in names:
        os.rename(folder(c, name), folder(c, name) + keep)
        os.rename(folder(c, name) + suffix, folder(c, name))


def start(c, names):
    """Starts nodes side by side, and does not wait until they are ready."""
    before = [c.node(name)["pid"] for name in names]
    commands = [subprocess.Popen([c.bin, "local", "start", name, "--dir", c.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for name in names]
    need(until(lambda: all(c.node(name)["pid"] != pid for name, pid in zip(names, before)), 120), "nodes do not start")
    return commands


def revive(c, dc):
    """Does what a supervisor would."""
    start(c, [name for name in c.names(dc) if not alive(c.node(name)["pid"])])


@contextlib.contextmanager
def by_hand(c, names, *flags):
    """Runs nodes in the foreground, as the runbook does for --new-cluster."""
    nodes = []
    try:
        for name in names:
            with open(os.path.join(c.dir, "logs", name + ".log"), "ab") as log:
                nodes.append(subprocess.Popen([c.bin, "node", "--dir", c.dir, "--name", name, *flags], stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        yield
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def posts(c, gateway, user=1):
    """The ids of a user's posts, or None unless the answer is a 200 that claims to be complete."""
    status, body, headers = c.get("/v1/users/%d/posts?limit=200" % user, gateway)
    return sorted(int(e["id"]) for e in body["entries"]) if status == 200 and not headers.get("Feedshift-Behind") else None


def delete(actor, id, post):
    return {"id": id, "actor": actor, "time": T0 + id, "type": "delete", "post": {"author": actor, "id": post}}


def tail(c, name, lines=6):
    return "\n".join("    " + line[11:260] for line in [line for line in c.log(name).splitlines() if "Peer:" not in line][-lines:])
