"""A gateway that reaches no store node fails every page, but passes /readyz/reads, so the shipped HAProxy goes on sending it pages.

Promises (docs/guarantees.md, The faults they survive): one gateway that is cut off costs a pause. A load balancer is to send reads to the gateways
that pass /readyz/reads (docs/deploying.md), and the other gateway is sound.
Trigger: for 25 s, packets between one of two gateways and the store nodes are dropped, as by a wrong firewall rule or route. The first 6 s are not
judged. With `control`, that gateway is cut off from ALL nodes, which is the larger fault.
Needs haproxy.
"""

import collections
import random
import threading
import time

from apps_lib import running, shipped
from fs import until
from operator_lib import main, say
from pairs_lib import need
from sickness_lib import USERS, Gray, machines

LINES = machines(g=2, k=3, r=3)
SECONDS, GRACE = 25, 6


def body(bin, is_control):
    with Gray(bin, LINES, "--partitions", "2", "--shards", "4", "--store", "row", "--no-https") as c:
        c.fill("g1")
        address = "%s:%d" % (c.host("g2"), c.port + 3000)
        with open(shipped(bin, "deploy/haproxy.cfg")) as f:  # as its first lines say for --no-https
            text = "".join(line.split(" ssl ")[0].rstrip("\n") + "\n" for line in f).replace("bind :8400", "bind " + address)
        for number in 1, 2:
            text = text.replace("10.1.0.%d:8400" % number, c.node("g%d" % number)["url"].split("//")[1])
        need("10.1.0." not in text, "the file names another address")
        c.put(c.top + "/haproxy.cfg", text)
        with open(c.top + "/haproxy.log", "w") as log, running(["haproxy", "-f", c.top + "/haproxy.cfg"], stderr=log):
            proxy, calls, threads = "http://" + address, [], []

            def page(start):
                status, answer, _ = c.get(proxy, "/v1/users/%d/feed" % random.randint(1, USERS))
                calls.append((start, time.time() - start, status, answer))

            def read_for(seconds):
                for _ in range(10 * seconds):
                    threads.append(threading.Thread(target=page, args=(time.time(),), daemon=True))
                    threads[-1].start()
                    time.sleep(0.1)

            need(until(lambda: c.get(proxy, "/v1/users/1/feed")[0] == 200, 20), "HAProxy does not serve")
            read_for(4)
            need(all(call[2] == 200 for call in calls), "pages fail before the fault")
            with c.bad_links("g1", c.names() if is_control else c.names("east", "row")):
                began = time.time()
                read_for(SECONDS)
                ready = {path: c.get("g1", path)[0] for path in ("/readyz", "/readyz/reads", "/readyz/reads/full")}
                say("a page straight from g1:", *c.get("g1", "/v1/users/1/feed")[:2])
                need(c.get("g2", "/v1/users/1/feed")[0] == 200, "the other gateway does not serve")
                [t.join() for t in threads]
        judged = [call for call in calls if call[0] > began + GRACE]
        bad = [call for call in judged if call[2] != 200]
        need(len(judged) > 100, "too few pages")
        return not bad, "%d of %d pages through HAProxy failed %s; after %d s the gateway gives %s" % (
            len(bad),
            len(judged),
            dict(collections.Counter(call[2] for call in bad)),
            SECONDS,
            ready,
        )


main(body)
