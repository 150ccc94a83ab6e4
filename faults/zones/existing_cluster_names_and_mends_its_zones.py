"""A cluster of release 0.9.3 has two control nodes, and two replicas of some partitions and shards, in zone a.

Under writes, the operator upgrades it and follows the runbook: name the zones, check, mend, rebalance, and move a control node. Then zone a is lost.
Right: naming waits for the upgrade and moves nothing, the check and the alert's gauge tell each risk until it is mended, and no call fails afterwards.
"""

import os

from fs import until
from operator_lib import SetUp, main, say
from release_lib import LAST_RELEASE, built
from writers_lib import Writers
from zones_lib import FLAGS, Small, lose_zone

LINES = ["ea1 east 1 gateway,log,control,row", "ea2 east 1 log,control,row", "eb1 east 1 gateway,log,control,row", "ec1 east 1 log,row", "ea3 east 1 log,row"]


def body(bin, _):
    with built(LAST_RELEASE) as old, Small(old, LINES, *FLAGS, "--partitions", "5") as c, Writers(c, "eb1") as writers:
        risks = lambda: sum(c.metric(name, "feedshift_control_zone_risks").get("", 0) for name in c.names("east", "control"))
        copies = lambda: [shard["rows"] for shard in c.shards("east")]

        def check_says(*words):
            checked = c.run("zones", "check")
            say(checked.stdout + checked.stderr)
            return checked.returncode == 1 and all(word in checked.stdout for word in words) and checked.stdout.count("Unsafe") <= len(words)

        def edit(*command):
            c.must(*command)
            c.spread()

        before, hosts = copies(), os.path.join(c.top, "desk", "zoned-hosts")
        c.put(hosts, "".join("%s zone=%s\n" % (line, line[1]) for line in LINES))
        c.bin = bin
        if "cluster version" not in c.run("zones", "name", hosts).stderr or "zone" in c.node("ea1"):
            return False, "zones were named for nodes that cannot read them"
        c.must("nodes", "restart", timeout=300)
        if not until(lambda: c.get("eb1", "/v1/admin/migration")[1]["cluster_version"]["recorded"] != "0.9.3", 20):
            raise SetUp("the upgrade is not recorded")

        if not check_says("No zones are known"):
            return False, "the check does not say that it knows of no zones"
        edit("zones", "name", hosts)
        if not until(lambda: risks() == 3, 15) or not check_says("control nodes are only in zone a and zone b", "log partitions", "shards"):
            return False, "the three risks are not told; the gauge has %s" % risks()
        if copies() != before or "log_plans" in c.file:
            return False, "naming the zones has moved something"

        edit("zones", "mend")
        c.must("nodes", "rebalance", "--wait")
        if not until(lambda: risks() == 1, 90) or not check_says("control nodes are only in"):
            return False, "the seats and copies are not mended; the gauge has %s" % risks()

        c.stop("ea2")
        c.replace("ea2", "--zone", "c")
        c.spread()
        c.start("ea2")
        c.await_ready()
        c.must("nodes", "rebalance", "--wait")
        if not until(lambda: c.run("zones", "check").returncode == 0, 90, 1) or not until(lambda: risks() == 0, 10):
            return False, "the cluster is not safe in the end: " + c.run("zones", "check").stdout
        c.await_ready()

        serves, seen = lose_zone(c, "a", restaurant=8)
        failed = len(writers.failed)
        saved = len(writers.saved)
        until(lambda: len(writers.saved) > saved + 100, 20)
        is_whole, counted = writers.verdict("eb1")
        return serves and is_whole and len(writers.failed) == failed, "%s; %s, and %d later calls failed" % (seen, counted, len(writers.failed) - failed)


main(body)
