"""A token that was removed by a hand edit works again at a gateway that starts with an older file, on an empty or old disk.

The token `eve` is taken out of the file by hand, and all nodes get that file. A gateway's machine is then rebuilt from an image
twice: with an empty disk, and with its folder from before. Both have the file from before. The holder of the token keeps calling.
Right: 401 or 503, never 2xx, and the other tokens work.

control: the gateway keeps its disk.
"""

import json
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
        old, folder = c.text(), c.node("e1")["data_dir"]
        time.sleep(2)
        shutil.copytree(folder, folder + ".image")
        edited = json.loads(old)
        edited["token_hashes"] = [entry for entry in edited["token_hashes"] if entry["name"] != "eve"]
        c.spread(text=json.dumps(edited))
        time.sleep(3)
        say("after the removal:", c.get("e1", "/v1/admin/migration", token=token)[0])
        got = {}
        for disk in ("empty", "old"):
            c.stop("e1")
            if not control:
                shutil.rmtree(folder)
                if disk == "old":
                    shutil.copytree(folder + ".image", folder)
            c.spread(["e1"], old)
            c.start("e1")
            got[disk] = c.first_answers("e1", "/v1/admin/migration", 8, token=token)
        others = c.get("e1", "/v1/admin/migration")[0]
        is_right = others == 200 and all(answers[401] and not answers[200] for answers in got.values())
        return is_right, "the removed token got %s, and the admin token %s" % (got, others)


main(body)
