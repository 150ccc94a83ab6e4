"""Calls of `bench` still fail long after a zone was lost.

Promise (docs/performance.md): after the loss of one zone, no call fails once 3 s have passed.
Trigger: `bench --faults zone`, twice, with several pools of connections that each make few calls. At full scale those are the many event loops'
pools. Here they are the readers' and the probes', so the calls fail sooner: a probe times out after 3 s, not 10. With `control` the readers make 50
times as many calls, so their pool is the first to meet the dead gateway.
"""

import json
import subprocess
import tempfile

from operator_lib import main, say
from pairs_lib import need


def body(bin, is_control):
    with tempfile.TemporaryDirectory(prefix="fszone-") as out:
        r = subprocess.run(
            [
                bin,
                "bench",
                "--fraction",
                "0.0003",
                "--page-factor",
                "50" if is_control else "1",
                "--warm-up-s",
                "3",
                "--baseline-s",
                "2",
                "--after-s",
                "2",
                "--memory-gb",
                "8",
                "--faults",
                "zone:35,zone:35",
                "--out",
                out,
            ],
            capture_output=True,
            text=True,
        )
    need(r.returncode == 0, "bench gave %d: %s" % (r.returncode, r.stderr[-1500:]))
    [say(line[:330]) for line in r.stderr.splitlines() if "zone" in line]
    lasts = [fault["last_failed_call_s"] for fault in json.loads(r.stdout.splitlines()[-1])["faults"] if "last_failed_call_s" in fault]
    need(len(lasts) == 2, "the zone was not lost twice")
    return max(lasts) <= 3, "the last calls that failed were sent %s s after the losses" % lasts


main(body)
