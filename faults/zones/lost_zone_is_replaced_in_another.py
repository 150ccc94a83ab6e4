"""Seven machines stand in three zones, with split shards. Under writes, zone c is lost for good, and all its nodes are replaced together.

Right: `nodes replace` refuses to put them beside their peers in zone a, and takes a new zone d. Then the loss of zone a is survived too.
"""

from fs import until
from operator_lib import main, say
from writers_lib import Writers
from zones_lib import Zoned, lose_zone

LINES = ["e%s1 east 1 gateway,log,control,row" % zone for zone in "abc"] + ["e%s2 east 1 log,row" % zone for zone in "abc"] + ["ec3 east 1 log"]
FLAGS = "--store", "row", "--no-tls", "--shards", "6", "--content-shards", "2", "--partitions", "5"


def body(bin, _):
    with Zoned(bin, LINES, *FLAGS) as c, Writers(c, "eb1") as writers:
        serves, seen = lose_zone(c, "c", restaurant=8)
        if not serves:
            return False, seen
        refused = c.run("nodes", "replace", "ec1", "--host", c.new_host(), "--zone", "a")
        say(refused.stderr)
        if "control nodes are only in zone a and zone b" not in refused.stderr or c.node("ec1")["zone"] != "c":
            return False, "two control nodes were let into zone a"

        lost = ["ec1", "ec2", "ec3"]
        for name in lost:
            c.replace(name, "--zone", "d")
        c.spread()
        for name in lost:
            c.start(name)
        c.await_ready()
        is_whole = lambda: all(len(shard["live"]) == 3 for shard in c.shards("east"))
        if not until(lambda: is_whole() and c.run("zones", "check").returncode == 0, 60, 1):
            return False, "the cluster is not safe again: " + c.run("zones", "check").stdout

        serves, seen = lose_zone(c, "a", restaurant=8)
        is_counted, counted = writers.verdict("eb1")
        return serves and is_counted, seen + "; " + counted


main(body)
