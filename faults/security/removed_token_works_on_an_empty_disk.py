"""A gateway with an empty disk and an older file obeys a removed admin token until it has first heard from control.

The token `eve` is removed, and all nodes get the file. A gateway's machine is rebuilt from an image: empty disk, the file from before.
The data centers' first control nodes that it asks are down (one of three on each side). The holder of the token keeps calling.
Right: 401 or 503, never 2xx.

control: the gateway keeps its disk.
"""

import collections
import shutil
import time

from operator_lib import Deployed, main, say


def body(bin, control):
    lines = [
        "%s%s" % (dc[0], line % dc)
        for dc in ("east", "west")
        for line in ("1 %s 1 gateway", "2 %s 1 log,control,row,gateway", "3 %s 1 log,control,row", "4 %s 1 log,control,row", "5 %s 1 list")
    ]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:
        token = c.must("tokens", "add", "eve", "--scope", "admin").stdout.strip()
        c.spread()
        old = c.text()
        time.sleep(2)
        c.must("tokens", "remove", "eve")
        c.spread()
        time.sleep(3)
        say("after the removal:", c.get("e1", "/v1/admin/migration", token=token)[0])
        c.stop("e1", "e2", "w2")
        time.sleep(2)
        if not control:
            shutil.rmtree(c.node("e1")["data_dir"])
        c.spread(["e1"], old)
        c.start("e1")
        got, end = collections.Counter(), time.time() + 15
        while time.time() < end:
            got[c.call("e1", "POST", "/v1/admin/migration/start", {}, token=token)[0]] += 1
            time.sleep(0.01)
        states = [shard["state"] for shard in c.shards("east")]
        return set(states) == {"idle"} and not got[202], "`start` with the removed token got %s, and the shards are %s" % (dict(got), states)


main(body)
