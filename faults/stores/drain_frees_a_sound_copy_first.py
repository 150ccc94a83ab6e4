"""Draining a dead content node frees another node's sound copy at once, before the new copy is built.
A shard that had three live row copies is left with two, which is fewer than `row_copies`, for as long as the replay takes.

Eight content nodes hold two content shards in four teams; seven form three teams. `migrate limit` makes the replay last some seconds.
Control: the dead node is of the last team, which is the one that is dissolved.
"""

import time

from fs import until
from proof_lib import CONTROL, Deployed, bulk, command, main, must, need, reach, say, shards, summary

EAST = ["gateway,list"] + ["log,control,row holds=feeds"] * 3 + ["row holds=content"] * 8


def body(bin):
    with Deployed(bin, EAST, "--shards", "4", "--content-shards", "2", "--partitions", "2") as c:
        bulk(c, 30)
        command(c, "start")
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        need(until(lambda: len(shards(c)[3]["live"]) == 4, 30), lambda: "not four copies: " + summary(c))
        dead = shards(c)[3]["rows"][-1 if CONTROL else 0]
        c.stop(dead)
        time.sleep(4)
        say("before the drain of %s:" % dead, summary(c))
        must(c, "migrate", "limit", "5", "--dc", "east")
        must(c, "nodes", "drain", dead)
        time.sleep(2)
        need(until(lambda: c.run("nodes", "rebalance", "--dc", "east").returncode == 0, 20), "the rebalance was refused")
        fewest, last, end, short = 9, None, time.time() + 90, []
        while time.time() < end:
            now = shards(c)
            held = [[n for n in s["live"] if n in s["holders"]] for s in now[2:]]
            if (line := [(s["holders"], s["live"], s["detail"]) for s in now[2:]]) != last:
                say(last := line)
            if min(map(len, held)) < 3:
                short.append(time.time())
            fewest = min(fewest, *map(len, held))
            if not any(s["relocating"] for s in now):
                break
            time.sleep(0.1)
        lasted = short[-1] - short[0] if short else 0
        return len(short) < 5, "the fewest live row copies of a content shard were %d; under three for %.1f s" % (fewest, lasted)


main(body)
