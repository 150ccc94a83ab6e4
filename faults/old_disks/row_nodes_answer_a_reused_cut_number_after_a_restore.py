"""After a standby side's log and control disks are put back, row nodes that kept running must not answer with their earlier cuts (P6, P8, P53).

Only the east takes writes, so the west loses nothing, and goes on by itself with the link up. Its control gives out cut numbers again.
A user deletes a post and writes more in the east, and reads in the west with the session, as its cuts pass the row nodes' last number.
The control restarts the same nodes on their newest disks.
With the argument `archive`, the west has one, so its hot sets fill from the stores. The script then reads again once the row nodes are right.
"""

import collections
import os
import shutil
import signal
import sys
import time

from fs import T0, checkin, until
from operator_lib import main, say
from second_lib import CORE, Moving, need

WEST, ROWS, SESSION = ["w1", "w2", "w3"], ["w4", "w5", "w6"], "Feedshift-Session"

ARCHIVE = "archive" in sys.argv[2:]


class Standby(Moving):
    def plan(self):
        super().plan()
        if ARCHIVE:
            os.mkdir(archive := os.path.join(self.top, "archive"))
            self.edit(lambda file: file.update(archive={"west": {"local_mb": 1000, "folder": archive}}))


def body(bin, control):
    lines = ["%s east 1 log,control,gateway,row" % n for n in CORE] + ["%s west 1 log,control,gateway" % n for n in WEST] + ["%s west 1 row" % n for n in ROWS]
    with Standby(bin, lines) as c:
        folder = lambda name: c.node(name)["data_dir"]
        cut = lambda: c.status("west")["visible_cut"]
        due, session = [], {}

        def save(event):
            answers = []
            need(until(lambda: answers.append(c.call("e1", "POST", "/v1/events", [event], headers=session)) or answers[-1][0] == 200, 30), "no write")
            session[SESSION] = answers[-1][2][SESSION]

        def post():
            before = cut()
            due.append(max(due, default=0) + 1)
            save(checkin(1, due[-1]))
            until(lambda: cut() > before, 10, 0.02)

        def read():
            status, page, headers = c.get("w1", "/v1/users/1/posts?viewer=1", headers=session)
            return (tuple(sorted(int(e["id"]) for e in page["entries"])), headers.get("Feedshift-Behind")) if status == 200 else status

        post()
        need(until(lambda: all(len(s["live"]) == 3 and not s["verifying"] for s in c.status("west")["shards"]), 60), "the copies are not live")
        for name in WEST:
            c.procs[name].send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for name in WEST:
            shutil.copytree(folder(name), folder(name) + ".old")
        for name in WEST:
            c.procs[name].send_signal(signal.SIGCONT)
        for _ in range(5):
            post()
        need(until(lambda: read() == (tuple(due), None), 20), "the west does not show the posts")
        last = cut()

        c.stop(*WEST)
        for name in [] if control else WEST:
            shutil.rmtree(folder(name))
            os.rename(folder(name) + ".old", folder(name))
        save({"id": 1000, "actor": 1, "time": T0 + 1000, "type": "delete", "post": {"author": 1, "id": due.pop(0)}})
        deleted = time.time()
        for name in WEST:
            c.start(name)
        need(until(lambda: c.get("w1", "/v1/admin/migration")[0] == 200, 90, 0.05), "the west does not start")
        while cut() < last and len(due) < 20:
            post()
        say("the west is at cut %d, and was at %d; post 1 was deleted %.0f s ago" % (cut(), last, time.time() - deleted))
        seen, deadline = collections.Counter(), time.time() + 90
        is_right = lambda got: isinstance(got, tuple) and got[0] == tuple(due)
        if ARCHIVE:
            for _ in range(5):
                seen[read()] += 1
                time.sleep(0.1)
            time.sleep(3)
            need(until(lambda: all(len(s["live"]) == 3 for s in c.status("west")["shards"]), 70), "the copies are not live again")
            time.sleep(5)
            later = c.get("w1", "/v1/users/1/posts/1")[0], c.get("w1", "/v1/restaurants/%d/counters" % checkin(1, 1)["restaurant"])[1].get("checkins")
            if later != (410, len(due) + 1):
                return (
                    False,
                    "%.0f s after its delete, with all copies live, post 1 gets %d, and its restaurant has %s check-ins of %d; the first pages were %s"
                    % (time.time() - deleted, *later, len(due) + 1, dict(seen)),
                )
        while time.time() < deadline and sum(count for got, count in seen.items() if is_right(got)) < 20:
            seen[read()] += 1
            time.sleep(0.03)
        wrong = [got for got in seen if isinstance(got, tuple) and not is_right(got)]
        need(wrong or any(map(is_right, seen)), "the west does not go on: %s" % dict(seen))
        return not wrong, "the session has the posts %s, and the west gave it these (posts, Feedshift-Behind) or statuses: %s" % (due, dict(seen))


main(body)
