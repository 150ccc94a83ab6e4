"""A view is turned on with `views enable`. Then every disk is lost, and the backup is restored into a new cluster with the same file.

Right: the likers are answered again with no further command. The control enables the view by hand.
"""

import os
import shutil

from fs import T0, checkin, until
from operator_lib import Deployed, main
from optional_lib import like
from pairs_lib import brief, said

NODES = ["e1", "e2", "e3"]
FLAGS = "--no-tls", "--partitions", "1", "--shards", "1", "--content-shards", "0", "--store", "row"
LIKERS = "/v1/users/1/posts/1/likers"


def body(bin, control):
    with Deployed(bin, [name + " east 1 log,control,row,gateway" for name in NODES], *FLAGS) as c:
        c.save([checkin(1, 1, time=T0), like(2, 1, 1, 1)], "e1")
        c.must("views", "enable", "likes", "--wait")
        backup = os.path.join(c.top, "backup.ndjson")
        c.must("export", "--output", backup)

        c.stop(*NODES)
        shutil.rmtree(os.path.join(c.top, "data"))
        for name in NODES:
            c.start(name, "--new-cluster")
        c.await_ready()
        restore = c.must("import", backup)
        if control:
            c.must("views", "enable", "likes")
        right = until(lambda: c.get("e1", LIKERS)[0] == 200, 20)
        return right, "the likers get %s, and import gave %s" % (brief(c.get("e1", LIKERS)), said(restore))


main(body)
