"""P99, P125: a heavy import is slowed, and ends. `import --parallel 32` from a machine with an uplink of 40 Mbit/s saves
next to nothing and gives up on a healthy, idle cluster. Its half-sent bodies fill the gateways' budget, and the gateways then
close every upload that has taken 2 s, which is all of them, round after round.
control: the same file over the same link with the default --parallel 4."""

import os
import time

from backup_lib import CONTROL, last_line, set_up
from fs import Cluster, launcher, verdict
from thin_link_lib import ThinLink, import_over, write_rows

BYTES_PER_SECOND, ROWS = 5e6, 60000

bin = launcher()
with set_up(), Cluster(bin, "--memory-gb", "4.5") as c:
    client, rows = ThinLink(BYTES_PER_SECOND).client_file(c), write_rows(c, ROWS)
    time.sleep(2)
    began = time.time()
    r = import_over(c, client, rows, 200, "--parallel", "4" if CONTROL else "32")
    closed = [line for g in c.names("east", "gateway") for line in c.get("/metrics", g)[1].split("\n") if 'limit="slow_clients"' in line]
    verdict(
        r.returncode == 0,
        "import of %d rows (%.0f s of the link) exited with %d after %.0f s: %s; %s; %d uploads were closed as slow"
        % (
            ROWS,
            os.path.getsize(rows) / BYTES_PER_SECOND,
            r.returncode,
            time.time() - began,
            r.stdout.strip(),
            last_line(r)[-160:],
            sum(float(line.split()[-1]) for line in closed),
        ),
    )
