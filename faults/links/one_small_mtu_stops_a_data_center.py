"""One machine's switch port drops full-size packets. It keeps leading, and calls fail in its whole data center.

Usage: SCRIPT bin/feedshift [control] [no-tls]. Needs root, for network namespaces.
The port of control's leader gets an MTU of 1400 while all machines keep 1500. The test uses a gateway on a sound machine.
The control run kills that machine's node instead.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fs import checkin, until
from operator_lib import main
from wired_lib import Wired, ip, own_network


def body(bin, is_control):
    with Wired(bin, *(["--no-tls"] if "no-tls" in sys.argv[2:] else [])) as c:
        ids = itertools.count(1)
        leaders = lambda: [n for n in c.names("east", "control") if c.metric(n, "feedshift_control_leading").get("")]

        def repeat(call, seconds):
            end, statuses = time.time() + seconds, []
            while time.time() < end:
                statuses.append(call(next(ids))[0])
                time.sleep(0.15)
            return statuses

        def traffic(gateway, seconds):
            write = lambda id: c.call(gateway, "POST", "/v1/events", checkin(id % 50, id, text="x" * 3000))
            read = lambda _: c.get(gateway, "/v1/restaurants/7/feed?limit=5")
            with ThreadPoolExecutor(5) as pool:
                reads, *writes = pool.map(lambda call: repeat(call, seconds), [read] + [write] * 4)
            return reads, sum(writes, [])

        victim = until(leaders, 10)[0]
        gateway = next(g for g in c.names("east", "gateway") if g != victim)
        traffic(gateway, 4)
        if is_control:
            c.stop(victim)
        else:
            ip("link set to-%s mtu 1400" % victim)
        traffic(gateway, 15)
        reads, writes = traffic(gateway, 15)
        failed = lambda statuses: "%d of %d" % (sum(status != 200 for status in statuses), len(statuses))
        groups = [group for group, leads in c.metric(victim, "feedshift_raft_leading").items() if leads]
        saw = "from 15 to 30 s after the fault at %s, %s reads and %s writes failed at %s; the faulty node leads %s"
        return set(reads + writes) == {200}, saw % (victim, failed(reads), failed(writes), gateway, groups)


own_network()
main(body)
