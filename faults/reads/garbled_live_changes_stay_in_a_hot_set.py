"""A link between the log and one gateway changes a text once. All stores are right and `verify` passes, but that gateway goes on showing it.

The change is a plain one, which a checksum would catch, but only a replay's changes had one. Control: the link changes nothing.
"""

import time

from fs import until
from proof_lib import CONTROL, Link, Linked, any_wrong, main, need, review, say, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4", has_hot_sets=True) as c:
        link = Link("R" * 50)
        c.behind(link, "east-gateway-2")
        need(until(lambda: c.get("/readyz", "east-gateway-2")[0] == 200, 60), "the gateway is not ready")
        time.sleep(3)
        link.garbles = not CONTROL
        c.save([review(42)])
        time.sleep(3)
        link.garbles = False
        time.sleep(3)
        seen = texts(c, 42, 40)
        say("the next 1000 pages:", texts(c, 42, 1000))
        return not any_wrong(seen), "with the link sound again, pages %s" % seen


main(body)
