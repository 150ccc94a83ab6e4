"""After spare list copies are turned on as the manual says, the list store overflows before it is full, and later fails reads and refuses writes too
soon.

Promise (docs/scaling.md): spares use only memory that nothing else needs, so the list store holds as much data with them as without. To turn them on,
edit `list_copies` and restart the nodes.
Trigger: `list_copies` goes from 1 to 2, and `nodes restart` skips the list nodes, since each has the only copy of its shards. Any later change of
control's plan does the rest, here a rehearsal of the move. The data then grows.
Right: no node overflows below a fullness of 90%, and up to 185% the writes are taken and the reads are answered.
Control: the same restart with the setting left alone.
"""

import collections
import time

from fs import checkin
from operator_lib import Deployed, main, say
from pairs_lib import SMALL, need, said

HOSTS = ["g1 east 1 gateway", "l1 east 1 list", "l2 east 1 list"] + ["e%d east 1 log,control,row" % i for i in (1, 2, 3)]
USERS = 500


class SmallLists(Deployed):
    def shrink(self):
        super().shrink()
        self.edit(lambda file: [node.update(heap_mb=100) for node in file["nodes"] if "list" in node["roles"]])


def body(bin, control):
    with SmallLists(bin, HOSTS, *SMALL, "--list-copies", "1", "--content-shards", "0") as c:
        if not control:
            c.edit(lambda file: file.update(list_copies=2))
            c.spread()
        restart = c.run("nodes", "restart", timeout=200)
        say(restart.stdout)
        need(restart.returncode == 0, said(restart))
        c.must("migrate", "start", "--no-cutover", "--wait")
        c.must("migrate", "rollback", "--wait")

        early = 0
        answers, fullness, id, first_failure, end = collections.Counter(), 0, 0, None, time.time() + 120
        while fullness < 1.85 and time.time() < end and sum(n for (_, status), n in answers.items() if status == 503) < 10:
            write = c.call("g1", "POST", "/v1/events", [checkin(n % USERS + 1, n, text="x" * 4000) for n in range(id, id + 200)])
            id += 200 * (write[0] == 200)
            reads = [c.get("g1", "/v1/users/%d/posts?limit=5" % user) for user in range(1, 5)]
            fullness = max(fullness, c.get("g1", "/v1/admin/migration")[1]["list_store"]["fullness"])
            if fullness < 0.9:
                early = max([early] + [c.metric(name, "feedshift_list_memory_bytes").get('{part="overflow"}', 0) for name in ("l1", "l2")])
            for kind, answer in [("write", write)] + [("read", read) for read in reads]:
                answers[kind, answer[0]] += 1
                if answer[0] == 503 and not first_failure:
                    first_failure = "at a fullness of %d%%, a %s got 503: %s" % (100 * fullness, kind, answer[1]["detail"])
        say(c.run("migrate", "status").stdout)
        say(*[line for name in ("l1", "l2") for line in c.log(name).splitlines() if "WARN" in line or "ERROR" in line][-6:])
        need(first_failure or fullness >= 1.85, "the list store has filled only to %d%%" % (100 * fullness))
        failed = answers["read", 503] + answers["write", 503]
        saw = "below a fullness of 90%%, a list node had %d MiB of overflow on its disk. %d MB of texts were saved, and the calls got %s; %s"
        return failed < 10 and not early, saw % (early // 2**20, id * 4 // 1000, dict(+answers), first_failure or "none failed")


main(body)
