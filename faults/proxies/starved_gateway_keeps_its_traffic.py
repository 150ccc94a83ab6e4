"""Behind the shipped HAProxy configuration, traffic leaves a starved gateway and returns to it, and reads and writes keep to their own gateways.

A starved gateway used to keep much of its share, and so set the page p99. Here one of three gateways for reads is frozen for 35 ms in every 50.
Then both gateways for writes are starved, and last they are stopped. Each time, the others must take the writes. It needs `haproxy`. TLS is on at both of its sides.
"""

import collections
import contextlib
import itertools
import os
import pathlib
import re
import signal
import subprocess
import threading
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, main, say
from paths import ROOT

READERS, WRITERS = ["r1", "r2", "r3"], ["w1", "w2"]
STARVED = "r2"
LINES = [
    *("%s%d %s 1 log,control,row" % (dc, i, dc) for dc in ("east", "west") for i in (1, 2, 3)),
    *("%s4 %s 1 list" % (dc, dc) for dc in ("east", "west")),
    *(name + " east 1 gateway" for name in READERS + WRITERS),
    "west5 west 1 gateway",
]


@contextlib.contextmanager
def haproxy(c):
    """Runs the shipped file with this cluster's addresses and certificates, and gives its URL."""
    tls, address = c.file["gateway_tls"], "%s:%d" % (c.node("r1")["host"], c.port + 3000)
    pathlib.Path(c.top, "feedshift-authority.pem").write_text(tls["authority"])
    pathlib.Path(c.top, "feedshift.pem").write_text(tls["certificate"] + tls["key"])
    servers = "".join("    server %s %s\n" % (name, c.node(name)["url"].removeprefix("https://")) for name in READERS + WRITERS)
    text = (ROOT / "deploy/haproxy.cfg").read_text()
    text = re.sub(r"(    server .*\n)+", servers, text).replace("/etc/haproxy", c.top).replace("bind :8400", "bind " + address)
    pathlib.Path(c.top, "haproxy.cfg").write_text(text)
    with subprocess.Popen(["haproxy", "-f", os.path.join(c.top, "haproxy.cfg")], stderr=subprocess.DEVNULL) as process:
        try:
            if not until(lambda: c.get("https://" + address, "/readyz")[0] == 200, 30):
                raise SetUp("HAProxy does not answer")
            yield "https://" + address
        finally:
            process.kill()


@contextlib.contextmanager
def repeating(*steps):
    """Runs each step again and again, on a thread of its own."""
    over = threading.Event()

    def repeat(step):
        while not over.is_set():
            step()

    threads = [threading.Thread(target=repeat, args=(step,)) for step in steps]
    [t.start() for t in threads]
    try:
        yield
    finally:
        over.set()
        [t.join() for t in threads]


def run(bin, _):
    with Deployed(bin, LINES, "--partitions", "1", "--shards", "2") as c:
        c.edit(lambda file: file.update(write_gateways=WRITERS))
        c.spread()
        if not until(lambda: c.get("w1", "/readyz/writes")[0] == 200 and c.get("r1", "/readyz/writes")[0] == 503, 20):
            return False, "the gateways do not say which requests they want"

        def served(name, kind):
            return sum(count for labels, count in c.metric(name, "feedshift_gateway_requests_total").items() if 'kind="%s"' % kind in labels)

        def gets(names, kind, seconds):
            before = sum(served(name, kind) for name in names)
            time.sleep(seconds)
            return sum(served(name, kind) for name in names) - before

        def starve(names=(STARVED,)):
            [c.procs[name].send_signal(signal.SIGSTOP) for name in names]
            time.sleep(0.035)
            [c.procs[name].send_signal(signal.SIGCONT) for name in names]
            time.sleep(0.015)

        with haproxy(c) as url:
            ids, answers = itertools.count(), []

            def caller(method, path, body=lambda: None):
                conn = c.connect(url)
                return lambda: (answers.append(c.call(url, method, path, body(), conn=conn)[:2]), time.sleep(0.02))

            callers = [caller("GET", "/v1/users/1/feed") for _ in range(3)] + [caller("POST", "/v1/events", lambda: checkin(1, next(ids)))]
            with repeating(*callers):
                time.sleep(10)
                astray = gets(WRITERS, "page", 3) + gets(READERS, "write", 3)
                before = until(lambda: gets([STARVED], "page", 1), 30)
                with repeating(starve):
                    began = time.time()
                    until(lambda: c.get(STARVED, "/readyz/reads")[0] == 503, 10, 0.02)
                    say("it stood aside after %.1f s" % (time.time() - began))
                    time.sleep(2)
                    during = gets([STARVED], "page", 10)
                    say("late:", {name: c.metric(name, "feedshift_gateway_late_ratio") for name in READERS})
                began = time.time()
                after = until(lambda: gets([STARVED], "page", 0.3), 40)
                say("it had reads again after %.1f s" % (time.time() - began))
                with repeating(lambda: starve(WRITERS)):
                    time.sleep(3)
                    stuck, moved = gets(WRITERS, "write", 5), gets(READERS, "write", 2)
                    say("weights:", {name: c.metric(name, "feedshift_gateway_weight") for name in READERS + WRITERS})
            failed = [answer for answer in answers if answer[0] != 200]
            say("failures:", collections.Counter(str(answer)[:200] for answer in failed))
            c.stop(*WRITERS)
            goes_on = until(lambda: c.call(url, "POST", "/v1/events", checkin(2, 1))[0] == 200, 10)
    return (
        before and not during and after and not astray and moved and not stuck and not failed and goes_on,
        "%s served %d pages in a second before, and %d in 10 s while starved; the starved gateways for writes took %d writes, and the others %d; %d requests went astray, and %d of %d failed; writes %s without their gateways"
        % (STARVED, before, during, stuck, moved, astray, len(failed), len(answers), "go on" if goes_on else "fail"),
    )


main(run)
