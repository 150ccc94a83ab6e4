"""An outage of the west's control under load, after which the east must go on serving."""

import itertools
import os
import random
import threading
import time

from core_lib import Writers, failed, watch_reads
from operator_lib import SetUp, say
from quorum_lib import Rig

HOSTS = ["eg east 1 gateway"] + ["e%d east 1 log,control,row" % n for n in (1, 2, 3)]
HOSTS += ["wg west 1 gateway"] + ["c%d west 1 control" % n for n in (1, 2, 3)] + ["w%d west 1 log,row" % n for n in (1, 2, 3)]
AUTHORS, FOLLOWERS, POSTS_A_SECOND, BATCH, SECONDS = 2000, 44, int(os.environ.get("RATE", 3000)), 75, 55


class Pinned(Rig):
    """Each side has half of the processors, so that neither can starve the other."""

    def start(self, name, *flags):
        cpus = sorted(os.sched_getaffinity(0))
        half = len(cpus) // 2
        os.sched_setaffinity(0, cpus[:half] if self.node(name)["dc"] == "east" else cpus[half:])
        super().start(name, *flags)
        os.sched_setaffinity(0, cpus)


def post_for(c, seconds, ids):
    """Gives the number of posts that were saved."""
    began, turns, saved = time.time(), itertools.count(), []

    def send():
        while (due := began + next(turns) * BATCH / POSTS_A_SECOND) < began + seconds and time.time() < began + seconds:
            time.sleep(max(0, due - time.time()))
            now = int(time.time() * 1000)
            posts = [
                {
                    "id": next(ids),
                    "actor": 1000 + random.randrange(AUTHORS),
                    "time": now - n % 25,
                    "type": "checkin",
                    "restaurant": 100 + random.randrange(500),
                    "text": os.urandom(90).hex(),
                }
                for n in range(BATCH)
            ]
            saved.append(BATCH * (c.post("wg", posts)[0] == 200))

    threads = [threading.Thread(target=send) for _ in range(6)]
    [t.start() for t in threads], [t.join() for t in threads]
    return sum(saved)


def outage(bin, control, begin, end, settle=lambda: None):
    """`begin` and `end` get the cluster. The control cuts the link in their place. `settle` runs before the cluster is stopped."""
    with Pinned(bin, HOSTS, "--shards", "4", "--partitions", "2", "--store", "row", heap=400) as c:
        ids, now = itertools.count(1), int(time.time() * 1000)
        fans = ((fan, 1000 + author) for author in range(AUTHORS) for fan in random.sample(range(10_000, 30_000), FOLLOWERS))
        c.save([{"id": next(ids), "actor": fan, "time": now, "type": "follow", "user": author} for fan, author in fans], "wg")
        post_for(c, 10, ids)  # compiles the code
        time.sleep(4)
        with Writers(c, "eg", [1]) as writers:
            if failed(watch_reads(c, "eg", 2)[0]):
                raise SetUp("the east fails reads before the fault")
            if control:
                c.cut(c.names("east"), c.names("west"))
            else:
                begin(c)
            say("the west saved", post_for(c, SECONDS, ids), "posts")
            say("just before the fault ends, the east's reads get", watch_reads(c, "eg", 2))
            c.heal()
            if not control:
                end(c)
            seen, slowest, why = watch_reads(c, "eg", 25)
            settle()
            say("the east's writes got", dict(writers.answers))
        return not failed(seen) and slowest < 2, "in the 25 s after the fault, the east's reads got %s, and the slowest took %s s %s" % (seen, slowest, why)
