"""Row copies outvote a list copy, which is barred. The operator pauses the move, and two row nodes restart, as in an upgrade or a reboot.
The list node is mended and restarted, as docs/migrating.md says. Its right copy stays barred: a paused row copy does not catch up, so the
comparison never begins. The shard answers no reads and both gateways are unready until `resume`. It is not `blocked`, and nothing names the pause.

A faulty link changes one text on its way to the list node, until the node is mended.
Right: the shard serves again within 30 s. Control: there is no pause.
"""

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, command, main, need, review, shard_of, shards, summary, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "2") as c:
        c.save([review(42)])
        shard = shard_of(c, 42)
        link = Link()
        link.garbles = True
        c.behind(link, "east-list-1")
        c.await_nodes()
        command(c, "start")
        need(until(lambda: (s := shards(c)[shard])["state"] == "failed" and s["blocked"], 60), lambda: "no mismatch: " + summary(c))
        if not CONTROL:
            command(c, "pause")
        for n, name in enumerate(ROWS[:2]):
            c.stop(name)
            c.save([review(100 + 50 * n + i, text="Good soup here") for i in range(50)])
            need(c.start(name).returncode == 0, name + " did not start")
        link.garbles = False
        c.behind(link, "east-list-1")
        serves = lambda: list(texts(c, 42, 2)) in (["right from list"], ["right from row"])
        right = until(serves, 30)
        saw = "pages %s; /readyz %s; %s" % (texts(c, 42, 4), c.get("/readyz")[0], summary(c))
        command(c, "resume")
        return bool(right), "%s; serves after resume: %s" % (saw, until(serves, 10))


main(body)
