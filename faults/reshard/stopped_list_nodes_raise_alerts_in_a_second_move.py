"""A cluster has finished its move, and its list node is stopped for good, as the runbook allows. Later the operator runs `reshard`, and starts the new nodes.
The cluster is watched as docs/metrics.md says: `nodes targets`, and deploy/alerts.yml.
The nodes' real metrics are held for five minutes, and promtool works out the alerts.

Right: FeedshiftNodeDown does not fire, since nothing can need that list node again. Control: there is no `reshard`.
"""

import json
import os
import re
import signal
import subprocess

from fs import checkin, until
from operator_lib import Deployed, main
from pairs_lib import EAST, SMALL, need

METRIC = r"^(feedshift_(?:control_\w+|raft_leading|raft_current|node_ready|node_data_centers))(?:\{(.*)\})? (\S+)$"


def firing(c, bin):
    series = []
    for group in json.loads(c.must("nodes", "targets").stdout):
        labels = ",".join('%s="%s"' % pair for pair in dict(group["labels"], job="feedshift").items())
        status, text = c.monitor(group["labels"]["node"], "/metrics")
        need(status == 200 or not c.wanted[group["labels"]["node"]], "a node gives no metrics")
        series.append({"series": "up{%s}" % labels, "values": "%dx10" % (status == 200)})
        for name, own, value in re.findall(METRIC, text, re.M):
            series.append({"series": "%s{%s}" % (name, ",".join(filter(None, [labels, own]))), "values": "%fx10" % float(value)})
    check = {"expr": 'count by (node) (ALERTS{alertstate="firing", alertname="FeedshiftNodeDown"})', "eval_time": "5m", "exp_samples": []}
    rules, path = os.path.join(os.path.dirname(bin), "..", "deploy", "alerts.yml"), os.path.join(c.top, "test.yml")
    c.put(path, json.dumps({"rule_files": [rules], "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [check]}]}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    said = " ".join((result.stdout + result.stderr).split())
    need(result.returncode == 0 or "got:" in said, said)
    return said.partition("got:")[2].strip()


def body(bin, control):
    with Deployed(bin, [*EAST, "l1 east 1 list"], *SMALL) as c:
        c.save([checkin(actor, 1) for actor in range(100)], "e1")
        c.must("migrate", "start", "--wait")
        c.must("migrate", "finish", "--wait")
        c.stop("l1", how=signal.SIGTERM)
        if not control:
            new = ["t1", "t2", "t3"]
            c.put(c.hosts_file, "".join("%s east 1 row host=%s memory=1\n" % (name, c.new_host()) for name in new))
            c.must("reshard", "--shards", "3", "--hosts", c.hosts_file)
            c.shrink()
            c.spread()
            for name in new:
                c.start(name)
            c.await_ready()
            need(until(lambda: len(c.shards("east")) == 3, 30), "the move was not opened")
            # Control publishes its gauges a moment after its status.
            idle = lambda name: 'feedshift_control_shards{state="idle"} 3' in c.monitor(name, "/metrics")[1]
            need(until(lambda: any(map(idle, c.names("east", "control"))), 30), "control's metrics lack the move")
        else:
            moved = lambda name: 'feedshift_control_shards{state="moved"} 0' in c.monitor(name, "/metrics")[1]
            need(until(lambda: any(map(moved, c.names("east", "control"))), 30), "control's metrics lack the finish")
        down = firing(c, bin)
        return not down, "every node but the retired list node is ready, and FeedshiftNodeDown fires for: " + (down or "none")


main(body)
