"""What the scripts about many blocks and takedowns share."""

import os
import random

from fs import T0, alive, checkin, ndjson, until
from operator_lib import SetUp

READERS = range(1, 200, 2)


def import_events(c, events):
    path = os.path.join(c.top, "events.ndjson")
    with open(path, "wb") as file:
        file.write(ndjson(events))
    done = c.run("import", path, "--dc", "east", timeout=200)
    if done.returncode:
        raise SetUp("an import gave %d: %s" % (done.returncode, done.stderr[-300:]))


def import_pairs(c, kind, count):
    """Saves one post for each reader, and then imports an app's table of so many blocks or mutes between 40 million other users."""
    c.save([checkin(user, 1) for user in READERS])
    draw = random.Random(1).randrange
    import_events(c, ({"id": i, "actor": 1000 + 2 * draw(20_000_000), "time": T0 + i, "type": kind, "user": 1001 + 2 * draw(20_000_000)} for i in range(count)))
    if not until(lambda: not failed_pages(c), 20):
        raise SetUp("pages fail after the import")


def failed_pages(c):
    """0 if every reader's home feed has their post. It stops at the first that does not."""
    for index, user in enumerate(READERS):
        status, page, _ = c.get("/v1/users/%d/feed" % user)
        if status != 200 or len(page["entries"]) != 1:
            return len(READERS) - index
    return 0


def dead_nodes(c):
    return {n["name"]: c.log(n["name"]).strip().splitlines()[-1][-80:] for n in c.file["nodes"] if not alive(n["pid"])}
