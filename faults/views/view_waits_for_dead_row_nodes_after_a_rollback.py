"""The row nodes die after `finish`, and a rollback ends the outage. `views enable` then waits for the dead nodes, whose copies are kept
as witnesses. A second rollback does not give them up.

Control: the row nodes die after the rollback.
"""

from fs import until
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
        command(c, "rollback")
        reach(c, "idle")
        c.stop(*ROWS)
        command(c, "rollback")
        must(c, "views", "enable", "likes")

        def view():
            return c.get("/v1/admin/views")[1]["views"][0]

        return bool(until(lambda: view()["state"] == "serving", 20)), "%s; %s" % (view(), summary(c))


main(body)
