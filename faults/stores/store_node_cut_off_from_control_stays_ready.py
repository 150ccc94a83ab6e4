"""A store node that cannot reach control applies nothing, but says for good that it is ready. For a list node no alert fires.

Promise (docs/metrics.md): `feedshift_node_ready` is "1 if each of its roles has caught up", and FeedshiftNodeNotReady rests on it. No other alert
sees a list node whose partner serves, so the shards silently have no spare copy.
Trigger: for 40 s, packets between one of two list nodes and the control nodes are dropped, while apps write. With `control`, it is cut off from the
log nodes instead, which stops its copies just the same.
"""

import time

from fs import until
from operator_lib import main, say
from pairs_lib import need
from sickness_lib import Gray, Load, machines

LINES = machines(g=1, s=2, c=3) + ["e%d east 1 log,row" % i for i in (1, 2, 3)]
SECONDS = 40


def body(bin, is_control):
    with Gray(bin, LINES, "--partitions", "2", "--shards", "4") as c:
        c.fill("g1")
        load = Load(c, ["g1"])
        is_live = lambda: ["s1" in shard["live"] for shard in c.shards("east")]
        need(until(lambda: sum(is_live()) == 4, 30), "the list nodes do not both hold every shard")
        with c.bad_links("s1", c.names("east", "log" if is_control else "control")):
            began = time.time()
            need(until(lambda: not any(is_live()), 10), "its copies go on")
            noticed = until(lambda: c.monitor("s1", "/readyz")[0] != 200 and not any(c.metric("s1", "feedshift_node_ready").values()), SECONDS, 1)
            need(not any(is_live()), "its copies go on")
            say("control's conditions:", c.metric(c.leads(-1), "feedshift_control_shard_conditions"))
            say("\n" + c.run("nodes", "list").stdout)
            saved = sum(call.status == 200 for call in load.between(began, time.time(), kinds=["write"]))
            need(saved > 10, "no writes were saved")
            load.stop()
            return noticed, "after %.0f s, the node lacks %d saved events; /readyz gives %d, and feedshift_node_ready is %s" % (
                time.time() - began,
                saved,
                c.monitor("s1", "/readyz")[0],
                list(c.metric("s1", "feedshift_node_ready").values()),
            )


main(body)
