"""A Batcher whose rate does not change falls ever further behind in a partition, once one answer has been 0.2 s late.

Its next request is then a bulk write, which goes at an import's pace, so each later one is larger. With `control` the link is not cut.
"""

import os
import signal
import time

from clients_lib import CONTROL, App, main, warm

RATE = int(os.environ.get("RATE", 3000))


def body(c):
    warm(c)
    with App(c, "Steady.java") as app:
        app.ask(str(RATE))
        for _ in range(3):
            time.sleep(5)
            app.ask("before")
        if not CONTROL:
            c.run("local", "partition")
        time.sleep(5)
        app.ask("cut")
        gateways = [c.node(name)["pid"] for name in c.names("east", "gateway")]
        [os.kill(pid, signal.SIGSTOP) for pid in gateways]
        time.sleep(0.2)
        [os.kill(pid, signal.SIGCONT) for pid in gateways]
        for _ in range(5):
            time.sleep(5)
            saved, failed, worst = map(int, app.ask("after").split())
    return not failed and worst < 3000, "in the last 5 s, %d of %d events were saved, after up to %d ms" % (saved, 5 * RATE, worst)


main(body)
