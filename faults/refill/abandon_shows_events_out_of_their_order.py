"""The west fails rack by rack: three of its four log nodes lose the link first, so one partition is no longer mirrored. Users go on posting,
each after the west has shown the post before. Then the west dies, and is abandoned. The east now shows later posts without earlier ones.

Right: the east shows the west's posts in the order in which the west showed them. Control: the whole west loses the link at once.
"""

import time

from fs import checkin, until
from operator_lib import main, say
from sides_lib import EAST, Sides, need, write

WEST = ["w1 west 1 gateway,log,control,row", "w2 west 1 log,control,row", "w3 west 1 log,control,row", "w4 west 1 log"]


def shown(c, gateway):
    status, page, headers = c.get(gateway, "/v1/restaurants/7/feed")
    return (sorted(int(entry["id"]) for entry in page["entries"]), headers.get("Feedshift-Behind")) if status == 200 else ([], None)


def post(c, number):
    write(c, "w1", [checkin(number, number)])
    need(until(lambda: number in shown(c, "w1")[0], 20, 0.05), "the west does not show its post")


def body(bin, control):
    with Sides(bin, EAST + WEST, "--store", "row", "--no-tls", "--partitions", "4", "--shards", "2") as c:
        post(c, 1)
        need(until(lambda: shown(c, "e1")[0] == [1], 20), "the east lacks the first post")
        c.cut(those=None if control else ["w1", "w2", "w3"])
        time.sleep(4)
        for number in range(2, 21):
            post(c, number)
        time.sleep(4)
        c.stop(*c.names("west"))
        say("before abandon, the east shows %s with Feedshift-Behind %s" % shown(c, "e1"))
        c.must("abandon", "--dc", "west")
        time.sleep(3)
        ids, behind = shown(c, "e1")
        need(ids, "the east does not answer")
        return ids == list(range(1, len(ids) + 1)), "the west showed 1 to 20 in turn; the east shows %s with Feedshift-Behind %s" % (ids, behind)


main(body)
