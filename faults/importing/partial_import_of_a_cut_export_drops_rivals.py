"""`import --partial` of an export that was cut short never saves the second event of a rival identity, and lists none.

An export that breaks off always ends inside a line. The import then stops before it restores the events that it has
held back. The file beside this script is a real export of 4,760 events, of which 760 are such second events.

control: the export is cut at the end of a line.
"""

import gzip
import json
import os

from backup_lib import CONTROL, must, set_up
from fs import Cluster, launcher, verdict
from paths import FIXTURES

bin = launcher()
with set_up(), Cluster(bin, "--memory-gb", "4.5") as c:
    whole = gzip.open(os.path.join(FIXTURES, "export_with_rivals.ndjson.gz")).read()
    lines = whole.split(b"\n")[:-1]
    path = os.path.join(c.top, "cut.ndjson")
    with open(path, "wb") as f:
        f.write(b"\n".join(lines[:-1]) + b"\n" + (b"" if CONTROL else lines[-1][:30]))
    results = [c.run("import", path, "--partial") for _ in range(2)]
    parsed = lambda some: {json.dumps(json.loads(line), sort_keys=True) for line in some if line.strip()}
    missing = parsed(lines[:-1]) - parsed(must(c.run("export")).stdout.split("\n"))
    verdict(
        not missing,
        "after two runs, %d of the %d whole lines are not saved; the first run: exit %d, '%s', '%s'"
        % (len(missing), len(lines) - 1, results[0].returncode, results[0].stdout.strip(), results[0].stderr.strip()[-120:]),
    )
