"""A lone east gets the cluster file that `nodes join` has written, which is step 2 of a join. It must go on serving.

The control does not copy the file.
"""

import time
from collections import Counter

from fs import checkin
from operator_lib import Deployed, main


def body(bin, control):
    with Deployed(bin, ["e%d east 1" % i for i in (1, 2, 3)], "--store", "row", "--no-tls", "--partitions", "2", "--shards", "2") as c:
        c.save([checkin(1, 1)], "e1")
        c.put(c.hosts_file, "".join("w%d west 1 host=%s memory=1\n" % (i, c.new_host()) for i in (1, 2, 3)))
        c.must("nodes", "join", c.hosts_file)
        if not control:
            c.spread()
        statuses = Counter()
        for _ in range(8):
            time.sleep(1)
            statuses.update(c.get(gateway, "/v1/users/1/posts")[0] for gateway in c.names("east", "gateway"))
        return set(statuses) == {200}, "reads got %s, and /readyz gives %s" % (dict(statuses), c.get("e1", "/readyz")[:2])


main(body)
