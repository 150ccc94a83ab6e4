"""A purge that was ordered while the west was failing blocks every later purge, although the west has been abandoned (P255, P211).

The west loses control and acknowledges one more write, which reaches the east's log and is never shown. A purge is ordered. The rest of
the west dies, and it is abandoned. The control leaves that first purge out.
"""

import time

from fs import T0, checkin, until
from operator_lib import Deployed, SetUp, main, say
from record_lib import SECRET, files_with_texts

LINES = ["e%d east 1 log,control,row%s" % (i, ",gateway" * (i == 1)) for i in (1, 2, 3)]
LINES += ["w1 west 1 log,control,row,gateway", "w2 west 1 log,row", "w3 west 1 log,row", "w4 west 1 control", "w5 west 1 control"]


def body(bin, is_control):
    with Deployed(bin, LINES, "--no-tls", "--store", "row", "--shards", "2", "--partitions", "1") as c:
        c.save([checkin(100, 1)], "w1")
        c.stop("w4", "w5")
        c.save([checkin(100, 2)], "w1", seconds=10)
        time.sleep(0.5)
        if not is_control:
            say("the first order got", c.call("e1", "POST", "/v1/admin/purge/start", {})[0])
        c.stop("w1", "w2", "w3")
        time.sleep(10)
        c.must("abandon", "--dc", "west")
        users = range(1, 21)
        c.save([dict(id=1, actor=u, time=T0, type="review", restaurant=7, rating=5, text=SECRET + str(u)) for u in users], "e1")
        c.save([dict(id=2, actor=u, time=T0 + 1, type="delete", post=dict(author=u, id=1)) for u in users], "e1")
        if not until(lambda: all(c.get("e1", "/v1/users/%d/posts/1" % u)[0] == 410 for u in users), 30):
            raise SetUp("the east does not show the deletes")
        purge = c.run("purge", "--dc", "east", "--wait", timeout=60)
        left = files_with_texts(c, c.names("east"))
        say("the status is", c.get("e1", "/v1/admin/purge")[1])
        return not purge.returncode and not left, "after abandon, purge --wait gave %d (%s). Files with deleted texts: %s" % (
            purge.returncode,
            (purge.stdout + purge.stderr).strip().split("\n")[-1],
            left,
        )


main(body)
