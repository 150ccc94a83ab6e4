"""A move is held at `ready`, and the list node dies. A rollback then frees the verified row copies, which are the only live ones.

Right: they are kept, the shards show `rolling_back`, and `cutover` lets them serve. A second rollback ends once the list node is back.
Control: the list node lives, and the rollback frees the row copies.
"""

from fs import until
from proof_lib import CONTROL, ROWS, Linked, command, main, must, reach, review, shards, summary, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "2") as c:
        c.save([review(42)])
        command(c, "start", cutover=False)
        reach(c, "ready")
        if not CONTROL:
            c.stop("east-list-1")
            waited = c.run("migrate", "rollback", "--dc", "east", "--wait", "--patience", "3")
            if waited.returncode != 4 or not all(s["state"] == "rolling_back" and s["live"] == s["rows"] for s in shards(c)):
                return False, "rollback --wait gave %d: %s" % (waited.returncode, summary(c))
            command(c, "cutover")
            if not until(lambda: list(texts(c, 42, 4)) == ["right from row"], 20):
                return False, "cutover does not end the outage: " + summary(c)
            c.start("east-list-1")
        must(c, "migrate", "rollback", "--dc", "east", "--wait")
        seen = texts(c, 42, 4)
        return list(seen) == ["right from list"] and not any(set(ROWS) & set(s["holders"]) for s in shards(c)), "pages %s; %s" % (seen, summary(c))


main(body)
