"""With one cut link between a gateway and a log leader, that gateway saves ordinary writes, and fails every restore call and every old event.

Promise (docs/internals/gateways.md, detours): the archive works, all three replicas are sound, and the gateway says that it is ready.
Trigger: packets between g1 and the leader are dropped, for good. Control: no link is cut. A low `recent_identities` and `local_mb` stand for a long
history.
"""

import glob
import os
import time

from fs import T0, checkin, launcher, until
from leaders_lib import Users, failures
from loss_lib import CONTROL, need, run, say
from sickness_lib import SmallRig

LINES = ["e%d east 1 log,control,row" % i for i in (1, 2, 3)] + ["g1 east 1 gateway", "g2 east 1 gateway"]


def like(i):
    return {"id": i, "actor": 1000 + i % 5000, "time": T0 + i, "type": "like", "post": {"author": 1, "id": 1}}


def main():
    c = SmallRig(launcher(), LINES, "--shards", "2", "--partitions", "1", "--store", "row", settings={"recent_identities": 100000})
    archive = os.path.join(c.top, "archive")
    os.mkdir(archive)
    c.settings["archive"] = {"east": {"folder": archive, "local_mb": 16}}
    with c:
        for start in range(0, 900000, 10000):
            need(until(lambda: c.post("g2", [like(i) for i in range(start, start + 10000)])[0] == 200, 60), "cannot load")
            if start > 400000 and len(glob.glob(archive + "/**/*0-past.times*", recursive=True)) >= 3:
                break
        need(until(lambda: len(glob.glob(archive + "/**/*0-past.times*", recursive=True)) >= 3, 60), "no identities were archived")
        time.sleep(3)
        leader = need(until(c.leader, 20), "no leader")
        if not CONTROL:
            c.cut(["g1"], [leader])
        time.sleep(10)
        seen, now = {"old": [], "restore": []}, int(time.time() * 1000)
        users = Users(c, "g1", [1], lambda actor, ids: [dict(checkin(actor, next(ids)), time=int(time.time() * 1000))], pause=0.03)
        time.sleep(5)
        began = time.time()
        need(all(a.status == 200 for a in users.answers), "fresh writes fail before any old event: %s" % failures(users.answers))

        def ask(kind, path, make):
            for i in range(3):
                start = time.time()
                status, body, _ = c.call("g1", "POST", path, make(i))
                seen[kind].append(status)
                say(kind, status, "%.1f s" % (time.time() - start), body.get("detail", body) if status else body)
                time.sleep(0.5)

        ask("old", "/v1/events", lambda i: like(1 + 9000 * i))
        users.stop()
        time.sleep(7)
        ask("restore", "/v1/admin/restore", lambda i: dict(checkin(2, i + 1), time=now))
        fresh = users.since(began)
        bad = [a for a in fresh if a.status != 200 or a.end - a.start > 3]
        need(c.leader() == leader, "the lead has moved")
        ready = c.get("g1", "/readyz")[0], c.get("g1", "/readyz/writes")[0]
        return not bad and all(s == 200 for kind in seen.values() for s in kind), (
            "through g1: %s; beside the old events, %d of %d fresh writes of another user failed or took over 3 s %s; /readyz and /readyz/writes give %s"
            % (seen, len(bad), len(fresh), failures(fresh), ready)
        )


run(main)
