"""A rollback after finish has the list node replay the log through scratch files. Unlike a row node's, these leave no
room to a log on the same disk: with 200 MiB free, the rollback takes the log under its 128 MiB, and writes get 503.
Needs the right to mount a tmpfs. Control: the same disk and traffic, with no rollback."""

import time

from fs import checkin, launcher, verdict
from move_lib import CONTROL, OnSmallDisk, Traffic, command, failures, free_mib, main, reach, say, shards, summary, tally, text


def run():
    with OnSmallDisk(launcher(), 3000, "--memory-gb", "4.5") as c:
        posts = [checkin(1 + i % 200, i, i % 50, text=text(30000)) for i in range(1, 4501)]
        for at in range(0, len(posts), 50):
            c.save(posts[at : at + 50])
        say("loaded")
        command(c, "start", throttle=False)
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        t = Traffic(c, write_gap=0.1, read_gap=0.1)
        time.sleep(5)
        c.leave_free(200)
        time.sleep(3)
        say(free_mib(c.disk), "MiB free | writes", tally(t.writes))
        since, least = time.time(), free_mib(c.disk)
        if not CONTROL:
            command(c, "rollback")
        while time.time() - since < (20 if CONTROL else 60):
            mark = time.time()
            for _ in range(20):
                time.sleep(0.1)
                least = min(least, free_mib(c.disk))
            say(free_mib(c.disk), "MiB free:", summary(c), "| writes", tally(t.writes, mark))
            if all(s["state"] == "idle" for s in shards(c)):
                break
        t.stop()
        bad = failures(t.writes, since)
        say(bad[:1])
        verdict(not bad, "free disk fell to %d MiB, and %d writes were refused (%s)" % (least, len(bad), tally(t.writes, since)))


main(run)
