"""The row nodes die after `finish`, and a rollback ends the outage. Every shard is `idle`. After a `pause`, `migrate resume --wait` then waits
for the dead nodes' kept copies. It does not take them for dead nodes, so it waits 20 times its patience (ten minutes by default), and exits with 4.

Right: it exits with 0, or with 4 after its patience, which is 2 s here (P176, P177). Control: the row nodes die after the rollback.
"""

import time

from proof_lib import CONTROL, ROWS, Linked, command, main, must, reach, review, summary


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "2", has_hot_sets=True) as c:
        c.save([review(42)])
        command(c, "start")
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        if not CONTROL:
            c.stop(*ROWS)
        must(c, "migrate", "rollback", "--dc", "east", "--wait")
        c.stop(*ROWS)
        must(c, "migrate", "pause", "--dc", "east")
        began = time.time()
        r = c.run("migrate", "resume", "--dc", "east", "--wait", "--patience", "2")
        took = time.time() - began
        return took < 20, "resume gave %d after %.0f s: %s; %s" % (r.returncode, took, r.stderr.strip()[-250:], summary(c))


main(body)
