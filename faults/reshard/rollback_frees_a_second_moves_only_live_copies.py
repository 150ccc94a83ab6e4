"""A second move is held at `ready`, and the source's nodes die. A rollback then frees the target's copies, which are the only live ones.

Right: they are kept, and `cutover` lets them serve. Control: the source lives, and the rollback ends.
"""

from fs import until
from operator_lib import main
from proof_lib import review
from second_lib import SOURCE, TARGET, Linked, said


def body(bin, control):
    with Linked(bin, []) as c:
        c.save([review(5)], "g1")
        c.reshard(TARGET, 3)
        c.command("start", cutover=False)
        c.must_reach("ready")
        if not control:
            c.stop(*SOURCE)
        waited = c.run("migrate", "rollback", "--wait", "--patience", "3", timeout=60)
        if control:
            return waited.returncode == 0 and c.text_of(5) == "right", said(waited)
        if waited.returncode != 4 or not all(s["state"] == "rolling_back" and len(s["live"]) == 3 for s in c.status()["shards"]):
            return False, "%s; %s" % (said(waited), c.summary())
        c.command("cutover")
        return bool(until(lambda: c.text_of(5) == "right", 30)), "after cutover: " + c.summary()


main(body)
