"""The west dies, and its steady batches fail over to one gateway of the east. If that credits only half of the west's rate, it refuses the rest.

The app sends 4,000 check-ins a second in batches of 50, before and after. control: it fails over to both gateways.
standby: the app has always used east-gateway-1 alone. The link is cut, that gateway dies, and the app goes to east-gateway-2, which knows no usual rate for it.
"""

import sys

from clients_lib import warm
from fs import Cluster, launcher, verdict
from move_lib import CONTROL, main
from steady_lib import Steady


def run():
    with Cluster(launcher(), "--memory-gb", "6", "--shards", "2") as c:
        warm(c)
        is_standby = "standby" in sys.argv[2:]
        app = Steady(c, ["east-gateway-1" if is_standby else "west-gateway-1"], 4000)
        for _ in range(4):
            app.watch("before")
        if is_standby:
            c.run("local", "partition")
            app.watch("cut")
            app.use(["east-gateway-2"])
            c.kill("east-gateway-1")
        else:
            c.kill(*c.names("west"))
            app.use(c.names("east", "gateway")[: 2 if CONTROL else 1])
        for _ in range(6):
            got, worst = app.watch("after")
        app.on = False
    verdict(list(got) == [200] and worst < 3, "in the last 5 s the east answered %s, after up to %.1f s" % (got, worst))


main(run)
