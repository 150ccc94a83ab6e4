"""A control node that its peers cannot reach still says that it is ready and current. So no alert fires, and
`nodes restart` stops a second member of the group, which takes the data center's reads down until the network is mended.

The control nodes have machines of their own, as `deploy` gives them from 16 machines on. A firewall in front of c3 starts
to drop what the other nodes send to it, while the operator and the monitor still reach it. Here the other nodes reach c3 through a proxy.
Right: `nodes restart c1` waits or fails, and reads go on.

control: the firewall drops nothing.
"""

import collections
import os
import time

from fs import checkin
from operator_lib import Deployed, Proxy, SetUp, main, say


class Firewalled(Deployed):
    def plan(self):
        """c3's host is the name localhost. For the other nodes that is the proxy, and for c3 and the operator it is c3's own address."""
        super().plan()
        own, port = self.node("c3")["host"], self.port + 5
        self.edit(lambda f: [n.update(host="localhost", port=port) for n in f["nodes"] if n["name"] == "c3"])
        for names, address in (self.names(), self.new_host()), (["c3", "desk"], own):
            path = os.path.join(self.top, "hosts-" + address)
            self.put(path, address + " localhost\n")
            self.env.update({n: {"FEEDSHIFT_JAVA_OPTS": "-Djdk.net.hosts.file=" + path} for n in names})
            if address != own:
                self.proxy = Proxy((address, port), (own, port))
        self.addresses["c3"] = own


def body(bin, control):
    lines = [
        "c1 east 1 control",
        "c2 east 1 control",
        "c3 east 1 control",
        "e1 east 1 list",
        "e2 east 1 gateway,log,row",
        "e3 east 1 log,row",
        "e4 east 1 log,row",
    ] + ["w%d west 1" % i for i in (1, 2, 3, 4)]
    with Firewalled(bin, lines, "--partitions", "1", "--shards", "2", "--cut-ms", "100") as c:

        def reads(seconds):
            got, end = collections.Counter(), time.time() + seconds
            while time.time() < end:
                got[c.get("e2", "/v1/restaurants/7/counters")[0]] += 1
                time.sleep(0.25)
            return got

        c.save([checkin(i, i) for i in range(50)], "e2")
        c.proxy.cut = not control
        time.sleep(10)
        c.save([checkin(i, 100 + i) for i in range(50)], "e2")
        time.sleep(15)
        if set(reads(3)) != {200}:
            raise SetUp("reads fail before the restart")
        current = sum(sum(c.metric(n, "feedshift_raft_current").values()) for n in ("c1", "c2", "c3"))
        ready = c.monitor("c3", "/readyz")[0]
        say("committed entries:", {n: c.metric(n, "feedshift_raft_committed_index") for n in ("c1", "c2", "c3")})
        print(c.run("nodes", "list", "--dc", "east").stdout)
        pid = c.procs["c1"].pid
        r = c.run("nodes", "restart", "c1", "--timeout", "45", timeout=150)
        stopped = c.procs["c1"].pid != pid
        got = reads(10)
        say(r.returncode, (r.stdout + r.stderr).strip().splitlines()[-1])
        return (
            got[200] >= 0.9 * sum(got.values()),
            "25 s after the cut, c3's /readyz gave %d and feedshift_raft_current added up to %d; nodes restart %s c1 and exited with %d; "
            "the east's reads then got %s" % (ready, current, "stopped" if stopped else "did not stop", r.returncode, dict(got)),
        )


main(body)
