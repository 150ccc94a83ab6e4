"""`move.py relay` goes on, or exits so that its supervisor starts it again, after the machine of Redis has lost power and come back.

Usage: SCRIPT bin/feedshift [control]. Run it in a network namespace of its own. Needs nsenter, redis-server, and /usr/bin/python3 with redis.
Redis runs with `appendfsync always` on a machine of its own (a network namespace), and loses no write.
In the control only its process is killed, so the relay's connection is closed.
"""

import contextlib
import os
import subprocess
import time

from apps_lib import Dev, folder, running, shipped
from fs import until
from operator_lib import SetUp, main
from wired_lib import ip

HOST, EACH, PATIENCE = "10.202.0.2", 50, 90


def redis(*words):
    return subprocess.run(["redis-cli", "-h", HOST, *words], capture_output=True, text=True, timeout=60).stdout.strip()


@contextlib.contextmanager
def machine(top, loses_power):
    with running(["unshare", "-n", "sleep", "900"]) as space:
        until(lambda: os.readlink("/proc/%d/ns/net" % space.pid) != os.readlink("/proc/self/ns/net"), 5, 0.01)
        ip("link add to-redis type veth peer name eth0 netns %d" % space.pid)
        ip("addr add 10.202.0.1/24 dev to-redis")
        ip("link set to-redis up")
        ip("addr add %s/24 dev eth0" % HOST, space.pid)
        ip("link set eth0 up", space.pid)
        server = ["redis-server", "--bind", HOST, "--protected-mode", "no", "--dir", top, "--appendonly", "yes", "--appendfsync", "always"]
        with running(["nsenter", "-t", str(space.pid), "-n", *server], stdout=subprocess.DEVNULL):
            if not until(lambda: redis("PING") == "PONG", 20):
                raise SetUp("Redis does not start")
            yield
            if loses_power:
                ip("link set to-redis down")
        time.sleep(0.5)
        ip("link del to-redis")


def body(bin, control):
    with folder() as top, Dev(bin, top) as dev, contextlib.ExitStack() as started:
        move = ["/usr/bin/python3", shipped(bin, "docs/redis/move.py")]
        env = dict(os.environ, REDIS_URL="redis://" + HOST, URL=dev.url, TOKEN=dev.token, no_proxy="*")
        relays = []

        def likes():
            return dev.get("/v1/users/1/posts/1/counters")[1].get("likes")

        def is_relayed(round, seconds):
            for user in range((round - 1) * EACH, round * EACH):
                redis("--eval", shipped(bin, "docs/redis/change.lua"), "likes:1:1", ",", "add", str(user))

            def supervised():
                if not relays or relays[-1].poll() is not None:
                    relays.append(started.enter_context(running([*move, "relay"], env=env, stderr=subprocess.DEVNULL)))
                return likes() == round * EACH and redis("XLEN", "feedshift:outbox") == "0"

            return until(supervised, seconds)

        with machine(top, not control):
            subprocess.run([*move, "begin"], env=env, check=True, timeout=30)
            if not is_relayed(1, 20):
                raise SetUp("the relay does not work")
            time.sleep(0.3)
        with machine(top, False):
            right = is_relayed(2, PATIENCE)
            return right, "Redis has %s likes, Feedshift has %s, and %s changes wait; the relay was started %d times, and %s" % (
                redis("SCARD", "likes:1:1"),
                likes(),
                redis("XLEN", "feedshift:outbox"),
                len(relays),
                "runs" if relays[-1].poll() is None else "has ended",
            )


main(body)
