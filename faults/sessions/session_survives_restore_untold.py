"""After a restore from a backup, a session whose write is not in the backup should get 409 once, so that the app sends it again.
A session holds only positions, with nothing that names the cluster. So it gets a plain 200 without its own post:
(a) at once, if it has only written and reads as that writer; (b) in any case, once the new cluster's log is as long as the old one's.
control: a session that has also read, and no writes after the restore. It gets its 409."""

import os
import shutil
import time

from clients_lib import CONTROL, main, warm
from fs import checkin


def post_and_keep_session(c, user, also_read):
    status, _, headers = c.post([checkin(user, 1)])
    if also_read and status == 200:
        status, _, headers = c.get("/v1/users/%d/posts/1" % user, headers={"Feedshift-Session": headers["Feedshift-Session"]})
    if status != 200:
        raise RuntimeError("status %d" % status)
    return {"Feedshift-Session": headers["Feedshift-Session"]}


def read(c, user, session):
    for _ in range(20):
        status, page, _ = c.get("/v1/users/%d/feed" % user, headers=session)
        if status != 503:
            return "200 with %d entries" % len(page["entries"]) if status == 200 else str(status)
    raise RuntimeError("only 503")


def body(c):
    warm(c)
    backup = os.path.join(c.top, "backup.ndjson")
    if c.run("export", "--output", backup).returncode:
        raise RuntimeError("export failed")
    c.save([checkin(user, 1) for user in range(200, 240)])  # These are lost too.
    only_wrote, also_read = post_and_keep_session(c, 51, False), post_and_keep_session(c, 52, True)
    c.run("local", "down")
    shutil.rmtree(c.dir)
    c.up()
    if c.run("import", backup).returncode:
        raise RuntimeError("import failed")
    warm(c)
    got = []
    if not CONTROL:
        got.append(read(c, 51, only_wrote))
        for gateway in "east-gateway-1", "west-gateway-1":
            c.save([checkin(user, 1 if gateway[0] == "e" else 2) for user in range(1000, 1200)], gateway)
        time.sleep(4)
    got.append(read(c, 52, also_read))
    return all(g == "409" for g in got), "sessions whose saved post the restore had lost got %s, where 409 is due" % got


main(body)
