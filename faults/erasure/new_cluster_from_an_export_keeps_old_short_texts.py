"""A cluster of 0.9.0 takes posts with 63-bit ids and texts of 1 to 7 bytes. It is upgraded, half of them are deleted, and it is rewritten as docs/erasure.md says.
The other half is deleted in the new cluster. This guards the one way to be rid of such texts.

Right: the new cluster has the same events, its purge ends, no file holds a text, and a resend is a duplicate. Control: the ids are short.
"""

import json
import os

from erasure_lib import data, deletes, holders, said
from fs import T0
from operator_lib import Deployed, main
from pairs_lib import EAST, ONE, write
from release_lib import built, upgrade_stopped

TEXTS = ["~", "~7", "~Al", "~P1N", "~B0b!", "~Lied?", "~Al lie"]
LONG_ENOUGH_TO_FIND = TEXTS[3:]


def events(c):
    return sorted(json.dumps(json.loads(line)) for line in c.must("export").stdout.splitlines())


def delete(c, posts):
    write(c, "e1", [dict(event, time=T0 + 1) for event in deletes(posts)])


def body(bin, control):
    first = 1 if control else 9_000_000_000_000_000_000
    posts = [{"id": first + n, "actor": first + n, "time": T0, "type": "checkin", "restaurant": first, "text": TEXTS[n % 7]} for n in range(28)]
    with built("18468e4a") as old, Deployed(old, EAST, *ONE) as c:
        write(c, "e1", posts)
        upgrade_stopped(c, bin)
        delete(c, posts[:14])
        c.run("purge", "--wait", "--patience", "5")
        export, before = c.must("export").stdout, events(c)

    with Deployed(bin, EAST, *ONE) as c:
        path = os.path.join(c.top, "export.ndjson")
        with open(path, "w") as f:
            f.write(export)
        c.must("import", path)
        is_same = events(c) == before
        delete(c, posts[14:])
        purge = c.run("purge", "--wait")
        resent = c.call("e1", "POST", "/v1/events", posts)
        left = [file for text in LONG_ENOUGH_TO_FIND for file in holders(data(c), text)]
        erased = sum("erased" in event for event in events(c))
        right = is_same and purge.returncode == 0 and resent[0] == 200 and resent[1]["saved"] == 0 and not left and erased == len(posts)
        return right, "the events are the same: %s; the purge gave %s; %d are erased; a resend gets %s; %d files hold a text" % (
            is_same,
            said(purge),
            erased,
            resent[:2],
            len(left),
        )


main(body)
