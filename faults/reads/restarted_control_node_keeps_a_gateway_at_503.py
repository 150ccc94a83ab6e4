"""With the west down, a restarted control node never counts as informed, so a restarted gateway gives 503 to every call of every token.

One control node (e2) has a stray file that lacks the token `eve`. The west goes down. The two other control nodes restart in turn, and then the gateway.
All nodes of the east are up. Right (P48, deploying.md "Older copies of the file"): the gateway serves, and eve still works.

control: no control node is restarted. (One restart is enough for the bug, if e2 also answers the gateway first.)
down: e4 is then stopped too, so the gateway hears only two control nodes.
"""

import collections
import json
import signal
import sys
import time

from fs import checkin, until
from operator_lib import Deployed, main, say


def body(bin, control):
    east = ["e1 east 1 gateway,list"] + ["e%d east 1 log,control,row" % i for i in (2, 3, 4)]
    west = ["w1 west 1 gateway,list"] + ["w%d west 1 log,control,row" % i for i in (2, 3, 4)]
    with Deployed(bin, east + west, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:
        token = c.must("tokens", "add", "eve", "--scope", "admin").stdout.strip()
        c.spread()
        time.sleep(2)
        stray = c.file
        stray["token_hashes"] = [entry for entry in stray["token_hashes"] if entry["name"] != "eve"]
        c.spread(["e2"], json.dumps(stray))
        time.sleep(3)
        say("eve, after e2 got the stray file:", c.get("e1", "/v1/admin/migration", token=token)[0])
        c.stop(*c.names("west"))
        for name in [] if control else ["e3", "e4"]:
            c.stop(name)
            other = c.procs["e4" if name == "e3" else "e3"]
            c.start(name)
            other.send_signal(signal.SIGSTOP)  # so that e2 answers first, which is otherwise chance
            until(lambda: c.monitor(name, "/healthz")[0] == 200, 15, 0.1)
            time.sleep(3)
            other.send_signal(signal.SIGCONT)
            c.await_ready([name])
        c.save([checkin(1, 1)], "e1")
        is_down = "down" in sys.argv[2:]
        if is_down:
            c.stop("e4")
        c.stop("e1")
        c.start("e1")
        got, end = collections.Counter(), time.time() + 15
        while time.time() < end and not got[200]:
            last = c.call("e1", "POST", "/v1/events", [checkin(1, 2)])
            got[last[0]] += 1
            time.sleep(0.2)
        eve_works = until(lambda: c.get("e1", "/v1/admin/migration", token=token)[0] == 200, 10)
        return bool(got[200] and eve_works), "writes with the app token got %s, last %s; eve works: %s" % (dict(got), last[1], bool(eve_works))


main(body)
