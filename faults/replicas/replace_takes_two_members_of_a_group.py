"""Two of a group's three machines are out of reach, and `nodes replace` is run for both. The second must be refused, since a saved event may be on only
those two disks, and the old machines would be a majority. Once the first has joined it is taken, even while that one has restarted and waits for the second.
The control replaces them in turn from the start."""

from fs import checkin, until
from operator_lib import Deployed, SetUp, main

HOSTS = ["e1 east 1 gateway"] + ["e%d east 1 log,control,row" % n for n in (2, 3, 4)]


def body(bin, control):
    with Deployed(bin, HOSTS, "--shards", "2", "--partitions", "2", "--store", "row", "--no-tls") as c:
        c.save([checkin(user, 1) for user in range(10)], "e1")
        c.stop("e4")
        c.replace("e4")
        if not control:
            c.stop("e3")
            second = c.run("nodes", "replace", "e3", "--host", c.new_host())
            if second.returncode != 1 or "--accept-loss" not in second.stderr:
                return False, "the second replacement gave %d: %s" % (second.returncode, second.stdout + second.stderr)
        c.spread()
        c.start("e4")
        if not control:
            c.start("e3")
        c.await_ready()

        c.stop("e3", "e4")
        c.start("e4")
        if not until(lambda: "waiting" in c.run("nodes", "list").stdout.partition("\ne4")[2], 60):
            raise SetUp("e4 does not wait for e3")
        c.replace("e3")
        c.spread()
        c.start("e3")
        c.await_ready()
        counted = until(lambda: c.get("e1", "/v1/restaurants/7/counters")[1].get("checkins"), 30)
        return counted == 10, "after both replacements, %s of 10 check-ins count" % counted


main(body)
