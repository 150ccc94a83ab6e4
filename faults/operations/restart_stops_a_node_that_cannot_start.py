"""`nodes restart` stops a node that is known to refuse its cluster file, and which therefore cannot start again. `nodes list` shows nothing amiss.

The copy of the file on the list node's machine is cut short. The node keeps its earlier file and runs on, with
feedshift_node_cluster_file_refused at 1. The operator runs `nodes restart e1 --with-list`, as in an upgrade. The node exits with 2,
which systemd does not restart, and the east has no reads. Right: the command leaves the node running and says why.

control: the copy is whole.
"""

from fs import until
from operator_lib import Deployed, SetUp, main


def body(bin, control):
    lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:
        if not control:
            c.spread(["e1"], c.text()[:2000])
            if not until(lambda: c.metric("e1", "feedshift_node_cluster_file_refused").get("") == 1, 10):
                raise SetUp("the node did not refuse the file")
        line = next(line for line in c.must("nodes", "list", "--dc", "east").stdout.splitlines() if line.startswith("e1"))
        r = c.run("nodes", "restart", "e1", "--with-list", "--timeout", "40")
        read = lambda: c.get("e2", "/v1/restaurants/7/counters")[0]
        until(lambda: read() == 200, 5)
        status = read()
        return status == 200, "nodes list said '%s'; nodes restart exited with %d, e1 with %s, and reads get %d" % (
            " ".join(line.split()),
            r.returncode,
            c.exits["e1"],
            status,
        )


main(body)
