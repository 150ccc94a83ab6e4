"""After `migrate finish`, the list-only node is stopped for good, as the specification allows. No text ever leaves the log or an export again.

Control: the idle list node is left running. If `nodes drain` takes the list node, that is used first.
"""

from erasure_lib import SECRET, data, deletes, holders, said, secrets
from operator_lib import Deployed, main, say

HOSTS = ["e1 east 1 gateway,log,control,row", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "e4 east 1 list"]


def body(bin, control):
    with Deployed(bin, HOSTS, "--partitions", "2", "--shards", "2", "--no-tls") as c:
        posts = secrets()
        c.save(posts, "e1")
        c.must("migrate", "start", "--wait")
        c.must("migrate", "finish", "--wait")
        if not control:
            say("nodes drain:", said(c.run("nodes", "drain", "e4")))
            c.spread()
            c.stop("e4")
        c.save(deletes(posts), "e1")
        purge = c.run("purge", "--wait", timeout=120)
        say(c.get("e1", "/v1/admin/purge")[1])
        say(c.run("nodes", "list").stdout)
        exported = c.must("export").stdout.count(SECRET)
        left = holders(data(c))
        return purge.returncode == 0 and not left and not exported, "purge gave %s; a new export has %d deleted texts, and %d files hold some" % (
            said(purge),
            exported,
            len(left),
        )


main(body)
