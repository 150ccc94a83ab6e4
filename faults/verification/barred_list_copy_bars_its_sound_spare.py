"""A list copy fails the move's verification, and its node falls silent. The shard's spare copy has agreed with all row copies.

Right: the spare goes on answering the shard's reads. Control: the faulty node stays up.
"""

import signal
import time

from fs import until
from proof_lib import CONTROL, Link, command, main, need, review, say, shard_of, shards, summary, texts, with_spare_copies

AUTHOR = 42
FAULTY = "east-list-2"


def body(bin):
    link = Link()
    with with_spare_copies(bin, link, FAULTY) as c:
        link.garbles = True
        c.save([review(AUTHOR)])
        time.sleep(2)
        link.garbles = False
        shard = shard_of(c, AUTHOR)
        need(shards(c)[shard]["holders"][0] == FAULTY, "the faulty node has only the spare")
        command(c, "start")
        need(until(lambda: shards(c)[shard]["mismatch"], 60, 0.01), "no mismatch was found")
        if not CONTROL:
            c.procs[FAULTY].send_signal(signal.SIGSTOP)
        time.sleep(15)
        say(summary(c))
        seen = texts(c, AUTHOR, 10)
        return list(seen) == ["right from list"], "pages %s" % seen


main(body)
