"""The west's list node is starved, so its users fail over to the healthy east. The east refuses their batches with 429, for as long as that lasts.

The west trails by under 5 s, so it counts as moving, and the east cuts batches back to its own usual rate and 15%. It is not parted,
so it adds nothing for a failover, and has no limit of a minute. Slower batches do not help the west.
The node stands still for 0.85 s of every 0.9. control: the same switch, with no starved node.
restart: the app has always used east-gateway-1, which restarts while the west is behind, and then knows no usual rate.
"""

import os
import signal
import sys
import threading
import time

from clients_lib import warm
from fs import Cluster, launcher, verdict
from move_lib import CONTROL, Traffic, main, say, tally
from steady_lib import Steady


def run():
    with Cluster(launcher(), "--memory-gb", "6", "--shards", "2") as c:
        warm(c)
        restarts = "restart" in sys.argv[2:]
        app = Steady(c, ["east-gateway-1"] if restarts else c.names("west", "gateway"))
        readers = Traffic(c, write_gap=0, read_gap=0.1, gateway="west-gateway-1")
        for _ in range(3):
            app.watch("before")
        pid, over = c.node(c.names("west", "list")[0])["pid"], threading.Event()

        def starve():
            while not CONTROL and not over.is_set():
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.85)
                os.kill(pid, signal.SIGCONT)
                time.sleep(0.05)

        thread = threading.Thread(target=starve)
        thread.start()
        try:
            app.watch("starved")
            if restarts:
                c.kill("east-gateway-1")
                c.start("east-gateway-1")
            else:
                app.use(c.names("east", "gateway"))
            for _ in range(int(os.environ.get("ROUNDS", 6))):
                got, worst = app.watch("at the east")
        finally:
            over.set()
            thread.join()
        app.on = False
        readers.stop()
        say("the west's reads:", tally(readers.reads))
    verdict(list(got) == [200] and worst < 3, "in the last 5 s the east answered %s, after up to %.1f s" % (got, worst))


main(run)
