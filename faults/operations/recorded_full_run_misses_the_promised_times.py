"""The latest recorded run at full scale misses the promised page p99 of 30 ms, and the catch-up of 10 s after a minute's partition.

Such a run takes hundreds of cores, so this starts no cluster, and holds the run's last line against the promises.
"""

import json

from fs import verdict
from paths import ROOT

RUN = ROOT / "journal/runs/full-0.9.0-faults.json"
PROMISED = {"page_p99_worst_ms": 30, "catch_up_s": 10, "visible_max_ms": 3000, "cutover_delay_max_ms": 1000, "failed_calls": 0, "wrong": 0}

measured = json.loads(RUN.read_text())
missed = ["%s is %s, over %s" % (name, measured[name], most) for name, most in PROMISED.items() if measured[name] > most]
verdict(not missed, "; ".join(missed) or "every promised figure is kept")
