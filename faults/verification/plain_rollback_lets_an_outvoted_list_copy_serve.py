"""The row store answers wrongly after `finish`. The operator stops its nodes and rolls back, and the right list copy serves.
When the row nodes start again, their wrong copies outvote it, and its right replay too. Control cannot tell which store is wrong.

The row nodes' links change one text, as a fault in the row store's code would.
Right: the shard answers no reads, also after a plain `rollback`, and serves rightly after `rollback --trust-list`.
Control: the links change nothing, and the shard serves on.
"""

from fs import until
from proof_lib import CONTROL, ROWS, Link, Linked, command, main, must, need, reach, review, shard_of, shards, summary, texts


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "2") as c:
        link = Link()
        c.behind(link, *ROWS)
        c.await_nodes()
        command(c, "start")
        reach(c, "moved")
        command(c, "finish")
        reach(c, "finished")
        link.garbles = not CONTROL
        c.save([review(42)])
        need(until(lambda: list(texts(c, 42, 4)) == ["right from row" if CONTROL else "WRONG from row"], 10), "the rows are not as planned")
        shard = shard_of(c, 42)
        c.stop(*ROWS)
        command(c, "rollback")
        reach(c, "idle")
        serves = lambda: list(texts(c, 42, 4)) == ["right from list"]
        need(until(serves, 20), "the list copy does not serve")
        c.behind(link, *ROWS)
        need(until(lambda: (s := shards(c)[shard]).get("mismatch") or len(s["holders"]) == 1, 45), "the copies were not compared")
        if CONTROL:
            return serves(), summary(c)
        if not until(lambda: shards(c)[shard]["blocked"], 30):
            return False, "the outvoted copy is not barred: pages %s; %s" % (texts(c, 42, 4), summary(c))
        plain = c.run("migrate", "rollback", "--dc", "east", "--wait", "--patience", "3")
        barred = texts(c, 42, 4)
        must(c, "migrate", "rollback", "--dc", "east", "--trust-list", "--wait")
        flags = c.get("/v1/admin/audit")[1]["entries"][0]["flags"]
        right = plain.returncode == 4 and "--trust-list" in plain.stdout + plain.stderr and list(barred) == [503] and flags == {"trust_list": True}
        saw = "a plain rollback gave %d and pages %s; one with %s gave pages %s" % (plain.returncode, barred, flags, texts(c, 42, 4))
        return right and bool(until(serves, 10)), saw


main(body)
