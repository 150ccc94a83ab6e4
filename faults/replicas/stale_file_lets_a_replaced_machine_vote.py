"""A running node takes over an older cluster file without a word, and so readmits a replaced machine to its Raft groups.
Two processes then vote as one member, the group has two disjoint majorities, and two plain pauses lose acknowledged events.

e4's machine hangs and is replaced by the runbook, and the new e4 becomes ready. The old machine comes back, and all nodes refuse it.
Then e3 alone is given a copy of the file from before the replacement. Later e3 is paused for some seconds, and then e2.
Right: the east goes on, every acknowledged event counts in both data centers, and no counter falls.

control: e3 keeps the new file.
"""

import re
import signal
import time

from fs import checkin, until
from operator_lib import Deployed, main, say


def body(bin, control):
    lines = ["%s%d %s 1" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4)]
    with Deployed(bin, lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:

        def counts(gateway):
            status, got, _ = c.get(gateway, "/v1/counters?restaurants=1,2,3")
            return [got["restaurants"][r]["checkins"] for r in "123"] if status == 200 else "%d %s" % (status, str(got)[-230:])

        def write(gateway, restaurant, seconds):
            """20 events, or as many as are acknowledged in the time."""
            end, saved = time.time() + seconds, 0
            while saved < 20 and time.time() < end:
                if c.call(gateway, "POST", "/v1/events", [checkin(saved, 1000 * restaurant + saved, restaurant)])[0] == 200:
                    saved += 1
                else:
                    time.sleep(0.2)
            say(gateway, "acknowledged", saved, "events of restaurant", restaurant)
            return saved

        saved = [write("e2", 1, 30)]
        stale, old = c.text(), c.procs["e4"]
        old.send_signal(signal.SIGSTOP)
        c.replace("e4")
        c.spread()
        c.start("e4")
        c.await_ready()
        old.send_signal(signal.SIGCONT)
        time.sleep(3)
        if not control:
            c.spread(["e3"], stale)
        time.sleep(4)

        c.procs["e3"].send_signal(signal.SIGSTOP)
        time.sleep(6)  # until its peers have closed their connections to it
        saved.append(write("e2", 2, 20))
        until(lambda: counts("e2")[:2] == saved, 10)
        say("e2 reads", counts("e2"))
        c.procs["e2"].send_signal(signal.SIGSTOP)
        c.procs["e3"].send_signal(signal.SIGCONT)
        saved.append(write("e3", 3, 25))
        seen = until(lambda: (lambda got: isinstance(got, list) and got)(counts("e3")), 4)
        say("e3 reads", seen or counts("e3"))
        c.procs["e2"].send_signal(signal.SIGCONT)

        time.sleep(5)
        old.kill()  # the operator notices, and puts everything right
        c.spread()
        is_right = lambda got: isinstance(got, list) and all(have >= want for have, want in zip(got, saved))
        until(lambda: all(is_right(counts(g)) for g in ("e2", "w2")), 25)
        stopped = "refill" in str(counts("e2"))
        if stopped:
            say("the east says", counts("e2"))
            r = c.run("refill", "--dc", "east", timeout=120)
            say("refill exits with", r.returncode, (r.stdout + r.stderr)[-300:])
            if r.returncode:  # control has gone on from the other majority, and only the nodes remember the stop
                c.stop(*c.names("east"))
                for name in c.names("east"):
                    c.start(name)
                until(lambda: isinstance(counts("e2"), list), 45)
            until(lambda: all(is_right(counts(g)) for g in ("e2", "w2")), 15)
        for name in "e2", "e3":
            for crash in set(re.findall(r" ERROR .*\n(.*)", c.log(name))):
                say(name, "crashed:", crash)
        east, west = counts("e2"), counts("w2")
        fell = bool(seen) and seen[1] < saved[1]
        return (
            is_right(east) and is_right(west) and not fell and not stopped,
            "acknowledged %s events of three restaurants; %sin the end the east counts %s and the west %s"
            % (saved, "a counter fell; " * fell + "the east stopped and asked for a refill; " * stopped, east, west),
        )


main(body)
