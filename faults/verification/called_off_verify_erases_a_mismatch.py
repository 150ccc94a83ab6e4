"""`verify` erases a shard's mismatch before there is a new verdict, and `rollback` then `cutover` calls that verification off.
`finish` then frees the only right copy, although no verification has passed, and the wrong row copies serve with a clean status.

The mismatch is real: a faulty link changes one text on its way to the row nodes, as in DashboardIT. The list node is frozen for
two seconds, so that the commands wait for it as they do during its restart. Control: the same without the second `verify`.
"""

import os
import signal
import time

from fs import until
from proof_lib import CONTROL, Linked, any_wrong, command, main, say, shards, texts, with_wrong_row_copies


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        shard = with_wrong_row_copies(c, 42)
        pid = c.node("east-list-1")["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            for action in ["verify"] * (not CONTROL) + ["rollback", "cutover"]:
                command(c, action, shards=[shard])
                time.sleep(0.4)
                say(action, "->", {k: shards(c)[shard].get(k) for k in ("state", "epoch", "verifying", "verified_cut", "detail")})
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        command(c, "finish", shards=[shard])
        until(lambda: shards(c)[shard]["state"] == "finished", 12)
        s, seen = shards(c)[shard], texts(c, 42)
        say(s)
        return s["state"] != "finished" or not any_wrong(seen), "state %s, mismatch %r, pages %s" % (s["state"], (s.get("mismatch") or "")[:60], seen)


main(body)
