"""P125: an import over a slow but working link ends. With an uplink of 1.6 Mbit/s, `import` gives up every request while its
bytes still flow, sends it again, and exits with 3 and no request answered.
thinner: 0.6 Mbit/s. tunnel: a large buffer takes each request at once. control: 40 Mbit/s."""

import os
import sys
import time

from backup_lib import CONTROL, last_line, set_up
from fs import Cluster, launcher, verdict
from thin_link_lib import ThinLink, import_over, write_rows

RATE, ROWS = 5e6 if CONTROL else 75e3 if "thinner" in sys.argv[2:] else 200e3, 4400

with set_up(), Cluster(launcher(), "--memory-gb", "4.5") as c:
    client, rows = ThinLink(RATE, 4 << 20 if "tunnel" in sys.argv[2:] else 32768).client_file(c), write_rows(c, ROWS)
    link_seconds = os.path.getsize(rows) / RATE
    time.sleep(2)
    began = time.time()
    r = import_over(c, client, rows, 60 + 2 * link_seconds)
    took = time.time() - began
    time.sleep(3)
    edits = sum(user["edits"] for user in c.get("/v1/counters?users=" + ",".join(map(str, range(500))))[1]["users"].values())
    verdict(
        r.returncode == 0 and edits == ROWS,
        "import of %d rows (%.0f s of the link) exited with %d after %.0f s, and %d are saved: %s"
        % (ROWS, link_seconds, r.returncode, took, edits, last_line(r)[-160:]),
    )
