"""A sound cluster with one data center is watched as docs/metrics.md says: `nodes targets`, and deploy/alerts.yml.
The nodes' real metrics are held for five minutes, and promtool works out the alerts.

Right: FeedshiftDataCenterDown does not fire. Control: the cluster has both data centers.
"""

import json
import os
import re
import subprocess

from operator_lib import Deployed, main
from pairs_lib import EAST, ONE, WEST, need


def body(bin, control):
    with Deployed(bin, EAST + WEST * control, *ONE) as c:
        series = []
        for group in json.loads(c.must("nodes", "targets").stdout):
            labels = ",".join('%s="%s"' % pair for pair in dict(group["labels"], job="feedshift").items())
            status, text = c.monitor(group["labels"]["node"], "/metrics")
            need(status == 200, "a node gives no metrics")
            series.append({"series": "up{%s}" % labels, "values": "1x10"})
            for name, own, value in re.findall(r"^(feedshift_(?:raft_leading|raft_current|node_ready|node_data_centers))(?:\{(.*)\})? (\S+)$", text, re.M):
                series.append({"series": "%s{%s}" % (name, ",".join(filter(None, [labels, own]))), "values": value + "x10"})
        check = {"expr": 'ALERTS{alertstate="firing", alertname="FeedshiftDataCenterDown"}', "eval_time": "5m", "exp_samples": []}
        rules = os.path.join(os.path.dirname(bin), "..", "deploy", "alerts.yml")
        path = os.path.join(c.top, "test.yml")
        c.put(path, json.dumps({"rule_files": [rules], "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [check]}]}))
        result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
        said = " ".join((result.stdout + result.stderr).split())
        need(result.returncode == 0 or "got:" in said, said)
        return result.returncode == 0, "every node is ready; " + said[-220:]


main(body)
