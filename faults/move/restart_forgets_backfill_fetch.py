"""A row node that restarts in the first half of a backfill starts it again from the first event, even if the move was paused."""

import os
import random
import re
import time

import fs


def progress(c):
    shards = c.get("/v1/admin/migration")[1]["shards"]
    return sum(s["progress"] for s in shards) / len(shards)


with fs.Cluster(fs.launcher(), "--memory-gb", "5.5") as c:
    rng = random.Random(1)
    with open(os.path.join(c.top, "events"), "wb") as out:
        out.write(
            fs.ndjson(
                {"id": i, "actor": rng.randrange(5000), "time": fs.T0, "type": "like", "post": {"author": rng.randrange(5000), "id": rng.randrange(20)}}
                for i in range(2500000)
            )
        )
    assert c.run("import", out.name, timeout=600).returncode == 0
    time.sleep(3)
    c.call("POST", "/v1/admin/migration/start", {"cutover": False})
    assert fs.until(lambda: progress(c) >= 0.2, 120, 0.01)
    c.call("POST", "/v1/admin/migration/pause", {})
    time.sleep(45)  # longer than a row store's timed flush
    before = progress(c)
    for name in c.names("east", "row"):
        c.kill(name)
        c.start(name)
    time.sleep(5)
    after = progress(c)
    assert c.run("migrate", "resume", "--dc", "east", "--wait").returncode == 0
    print("\n".join(re.findall("replaying .*", c.log("east-row-1"))))
    fs.verdict(
        after >= before / 2, "the paused backfill stood at %.0f%%, and at %.0f%% after its row nodes had restarted in turn" % (100 * before, 100 * after)
    )
