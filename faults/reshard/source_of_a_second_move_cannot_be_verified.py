"""After a second move is rolled back, `migrate verify` must compare the copies of the row store that serves.

The control does not roll back.
"""

from fs import checkin
from operator_lib import Deployed, main

TARGET = ["t1", "t2", "t3"]


def body(bin, control):
    with Deployed(bin, ["e%d east 1" % i for i in (1, 2, 3)], "--store", "row", "--no-tls", "--partitions", "2", "--shards", "2") as c:
        c.save([checkin(actor, 1) for actor in range(100)], "e1")
        c.put(c.hosts_file, "".join("%s east 1 row host=%s memory=1\n" % (name, c.new_host()) for name in TARGET))
        c.must("reshard", "--shards", "3", "--hosts", c.hosts_file)
        c.shrink()
        c.spread()
        for name in TARGET:
            c.start(name)
        c.await_ready()
        c.must("migrate", "start", "--wait")
        if not control:
            c.must("migrate", "rollback", "--wait")
        verify = c.run("migrate", "verify", "--wait")
        return verify.returncode == 0, "verify gave %d %r" % (verify.returncode, verify.stderr)


main(body)
