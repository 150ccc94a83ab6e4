"""One of three row nodes that stalls for seconds at a time makes a move take three to four times as long, since a sound node keeps asking it for chunks.

Promise: "A dead or slow third row copy holds a cutover up only briefly: 3 s or a thirtieth of the others' time" (docs/internals/verification.md, The
third copy), and "Nobody waits for it" (docs/internals/move.md).
Trigger: r3 runs for 0.1 s and is then frozen for 1.5 s, again and again, as on a host that swaps or throttles it.
The script first times the same move with r3 dead. Control: r2 stalls instead, which relays for nobody in a move of this size.
"""

import signal
import threading
import time

from one_side_lib import Side
from operator_lib import SetUp, main, say

TEXT = ("the soup was good and the bread was warm " * 100)[:4000]


def timed_move(c, seconds):
    began = time.time()
    c.command("start")
    moved = c.reaches("moved", seconds)
    took = time.time() - began
    say("moved" if moved else "not moved", "after %.0f s:" % took, c.summary()[:300])
    return took


def body(bin, is_control):
    slow = "r2" if is_control else "r3"
    with Side(bin, lists=1, flags=("--shards", "4", "--partitions", "4"), heaps={"list": 1600, "row": 460}) as c:
        line = '{"id":%d,"actor":%d,"time":%d,"type":"checkin","restaurant":%d,"text":"%s"}'
        c.load((line % (i, 1 + i % 50000, 1767225600000 + i, i % 100, TEXT) for i in range(200000)), per=1000)
        c.stop(slow)
        time.sleep(4)
        without = timed_move(c, 60)
        if without > 60:
            raise SetUp("the move without %s did not end" % slow)
        c.command("rollback")
        c.must_reach("idle")
        c.start(slow)
        c.await_ready()
        time.sleep(5)
        over = threading.Event()

        def stall():
            while not over.wait(0.1):
                c.procs[slow].send_signal(signal.SIGSTOP)
                over.wait(1.5)
                c.procs[slow].send_signal(signal.SIGCONT)

        thread = threading.Thread(target=stall)
        thread.start()
        try:
            beside = timed_move(c, 150)
        finally:
            over.set()
            thread.join()
        return beside <= 1.5 * without + 12, "the move took %.0f s with %s dead, and %.0f s while it stalled" % (without, slow, beside)


main(body)
