"""After `abandon`, `purge --wait` exits with 0 and leaves the texts of posts whose deletes the gone side had acknowledged (P207, P216, P255).

The apps write to the west, and the east shows all of it. The west dies and is abandoned, and the east is purged before it has taken a
write of its own. In the control the west stays.
"""

import time

from fs import T0, until
from operator_lib import Deployed, SetUp, main, say
from record_lib import SECRET, files_with_texts

LINES = ["%s%d %s 1 log,control,row%s" % (dc[0], i, dc, ",gateway" * (i == 1)) for dc in ("east", "west") for i in (1, 2, 3)]


def body(bin, is_control):
    with Deployed(bin, LINES, "--no-tls", "--store", "row", "--shards", "2", "--partitions", "1") as c:
        users, east = range(1, 21), c.names("east")
        c.save([dict(id=1, actor=u, time=T0, type="review", restaurant=7, rating=5, text=SECRET + str(u)) for u in users], "w1")
        c.save([dict(id=2, actor=u, time=T0 + 1, type="delete", post=dict(author=u, id=1)) for u in users], "w1")
        if not until(lambda: all(c.get("e1", "/v1/users/%d/posts/1" % u)[0] == 410 for u in users), 30) or not files_with_texts(c, east):
            raise SetUp("the east does not show the deletes")
        if not is_control:
            c.stop(*c.names("west"))
            time.sleep(11)
            c.must("abandon", "--dc", "west")
            time.sleep(3)
        purge = c.run("purge", "--dc", "east", "--wait")
        say("purge gave", purge.returncode, (purge.stdout + purge.stderr).strip()[-300:])
        if purge.returncode:
            return False, "the purge failed, though nothing holds it up"
        time.sleep(5)
        left = files_with_texts(c, east)
        status, export, _ = c.get("e1", "/v1/admin/export")
        if status != 200:
            raise SetUp("the export got %d" % status)
        exported = str(export).count(SECRET)
        return (
            not left and not exported,
            "purge --wait exited with 0, and its state is %r. A new export has %d of 20 deleted texts, and these files have some: %s"
            % (c.get("e1", "/v1/admin/purge")[1]["state"], exported, left),
        )


main(body)
