"""A steady Batcher with `fallbacks` falls ever further behind once its data center dies and it fails over.

The switch holds it up for a moment, so its next request is a bulk write. The survivor counts as parted, and gives bulk writes an import's
share: the other side's usual rate is credited only to live batches, and the address has no usual rate at these gateways.
control: only the east's gateways die, so the same failover happens with no partition.
"""

import os
import signal
import time

from clients_lib import CONTROL, App, main, warm

RATE = int(os.environ.get("RATE", 3000))
ROUNDS = int(os.environ.get("ROUNDS", 6))


def body(c):
    warm(c)
    with App(c, "Failover.java") as app:
        app.ask(str(RATE))
        for _ in range(4):
            time.sleep(5)
            app.ask("before")
        pids = [c.node(name)["pid"] for name in c.names("east", "gateway" if CONTROL else None)]
        # A power cut sends no reset, so the request under way waits a little.
        [os.kill(pid, signal.SIGSTOP) for pid in pids]
        time.sleep(float(os.environ.get("HANG", 2)))
        [os.kill(pid, signal.SIGKILL) for pid in pids]
        for _ in range(ROUNDS):
            time.sleep(5)
            saved, failed, worst = map(int, app.ask("after").split())
    return saved and not failed and worst < 3000, "in the last 5 s, %d of %d events were saved, after up to %d ms" % (saved, 5 * RATE, worst)


main(body)
