"""A wrong spare list copy misses the move's verification. A rollback just before its return frees the row copies without comparing it.

The mismatch is real: a faulty link changes one text on its way to one list node. Right: no page is wrong once the row copies have been verified.
Control: the rollback comes ten seconds after the node's return.
"""

import signal
import time

from fs import until
from proof_lib import CONTROL, Link, any_wrong, command, main, need, reach, review, shards, summary, texts, with_spare_copies

AUTHOR = 42
FAULTY, SOUND = "east-list-2", "east-list-1"


def body(bin):
    link = Link()
    with with_spare_copies(bin, link, FAULTY) as c:
        link.garbles = True
        c.save([review(AUTHOR)])
        time.sleep(2)
        link.garbles = False
        c.procs[FAULTY].send_signal(signal.SIGSTOP)
        command(c, "start")
        reach(c, "moved")
        if CONTROL:
            c.procs[FAULTY].send_signal(signal.SIGCONT)
            time.sleep(10)
        command(c, "rollback")
        time.sleep(1)
        c.procs[FAULTY].send_signal(signal.SIGCONT)
        reach(c, "idle")
        time.sleep(5)
        need(until(lambda: all(FAULTY in s["live"] for s in shards(c)), 60), lambda: summary(c))
        c.stop(SOUND)
        seen = texts(c, AUTHOR)
        return not any_wrong(seen) and "right from list" in seen, "pages %s" % seen


main(body)
