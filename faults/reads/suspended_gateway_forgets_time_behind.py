"""A gateway's machine is suspended for 50 s of a partition. Linux does not count that time in CLOCK_MONOTONIC, by which the gateway judges freshness.
It then answers from old data with no Feedshift-Behind, later with one that is 50 s too low, and a chain of refreshes misses a post for good.

Right: each answer is a 503 or says how long the partition has lasted, and the refreshes show the west's post or get 410.
Control: the same pause, with a clock that runs on. It needs a C compiler, for public_suspend.c.
"""

import os
import signal
import struct
import subprocess
import time

from fs import Cluster, checkin, until
from operator_lib import main, say
from paths import FIXTURES
from public_lib import need

GATEWAY, SECONDS = "east-gateway-2", 50


def body(bin, control):
    c = Cluster(bin, "--memory-gb", "4.5")
    library, slept = os.path.join(c.top, "suspend.so"), os.open(os.path.join(c.top, GATEWAY), os.O_RDWR | os.O_CREAT)
    os.ftruncate(slept, 8)
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, os.path.join(FIXTURES, "public_suspend.c"), "-ldl"], check=True)
    c.env = {"LD_PRELOAD": library, "SUSPENDED": c.top}
    now = lambda: int(time.time() * 1000)
    shown, top = [], None

    def refresh():
        """False if the app is told to reload."""
        nonlocal top
        status, page, _ = c.get("/v1/restaurants/7/feed" + ("?newer_than=" + top if top else ""), GATEWAY)
        if status == 200:
            shown.extend(int(e["id"]) for e in page["entries"])
            top = page.get("top") or top
        return status != 410

    with c:
        c.save([checkin(1, 1, time=now() - 3600_000), checkin(1, 2, time=now() - 100_000), checkin(1, 3, time=now())], GATEWAY)
        need(lambda: c.checkins(7, GATEWAY) == 3, 30, "the first posts do not show")
        time.sleep(4)
        need(lambda: refresh() and top, 10, "no first page")
        need(lambda: c.run("local", "partition").returncode == 0, 0, "the link was not cut")
        pid = c.node(GATEWAY)["pid"]
        os.kill(pid, signal.SIGSTOP)
        c.save([checkin(2, 4, time=now() - 112_000)], "west-gateway-1")  # saved within two minutes of its time
        saved = time.time()
        time.sleep(SECONDS)
        os.pwrite(slept, struct.pack("q", 0 if control else SECONDS), 0)
        os.kill(pid, signal.SIGCONT)
        answers = []
        for _ in range(8):
            age = int(time.time() - saved)
            status, counters, headers = c.get("/v1/restaurants/7/counters", GATEWAY)
            if status == 200 and counters["checkins"] == 3:
                answers.append((age, int(headers.get("Feedshift-Behind", 0))))
            time.sleep(1)
        say("the age of the missing post, and Feedshift-Behind or 0:", answers)
        c.save([checkin(1, 5, time=now())], "east-gateway-1")
        until(lambda: c.checkins(7, GATEWAY) == 4, 5)
        goes_on = refresh()
        c.run("local", "heal")
        need(lambda: c.checkins(7, GATEWAY) == 5, 60, "the east did not catch up")
        for _ in range(3):
            goes_on = goes_on and refresh()
            time.sleep(1.5)
    untrue = [(age, behind) for age, behind in answers if behind < age - 1]
    is_shown = shown.count(4) == 1 or not goes_on
    return not untrue and is_shown, "%d of %d answers lacked a post of over %d s and understated that, %d with no header; the refreshes showed %s%s" % (
        len(untrue),
        len(answers),
        SECONDS - 1,
        sum(behind == 0 for _, behind in untrue),
        shown,
        "" if is_shown else ", and never the west's post 4",
    )


main(body)
