"""A token that was removed by a hand edit works again, because control nodes do not pass their "dropped" list to one with an empty disk.

The admin token `eve` is taken out of the file by hand, and every node gets that file. Later two control disks of the east are
replaced, one at a time, as the runbook says. A gateway is then rebuilt from an image with the older file, while the west is down.
Right (deploying.md, "Older copies of the file"): 401 or 503, never 2xx.

control: the control nodes are restarted on their own disks.
"""

import shutil
import time

from operator_lib import Deployed, main, say


def body(bin, control):
    lines = [
        "%s%s" % (dc[0], line % dc)
        for dc in ("east", "west")
        for line in ("1 %s 1 gateway", "2 %s 1 log,control,row", "3 %s 1 log,control,row", "4 %s 1 log,control,row", "5 %s 1 list")
    ]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:
        token = c.must("tokens", "add", "eve", "--scope", "admin").stdout.strip()
        c.spread()
        old = c.text()
        time.sleep(2)
        c.edit(lambda f: f.update(token_hashes=[entry for entry in f["token_hashes"] if entry["name"] != "eve"]))
        c.spread()
        time.sleep(3)
        say("after the removal:", c.get("e1", "/v1/admin/migration", token=token)[0])
        for name in ("e2", "e3"):
            c.stop(name)
            if not control:
                shutil.rmtree(c.node(name)["data_dir"])
            c.start(name)
            c.await_ready()
        got = {}
        for west in ("up", "down"):
            if west == "down":
                c.stop(*c.names("west"))
            c.stop("e1")
            shutil.rmtree(c.node("e1")["data_dir"])
            c.spread(["e1"], old)
            c.start("e1")
            got[west] = c.first_answers("e1", "/v1/admin/migration", 12, token=token)
        return not any(answers[200] for answers in got.values()), "the removed token got %s, by the state of the west" % got


main(body)
