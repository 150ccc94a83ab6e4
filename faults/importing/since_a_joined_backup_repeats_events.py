"""`export --since FILE` goes on from the piece whose stamp comes last in FILE, and not from the newest.

A backup's pieces may be joined and sorted in any order, and `import --check` then names the newest. But after
`cat *.ndjson.gz` (friday, monday), `--since` exports Friday's events again, with exit code 0. Refusing the file is right too.

control: the pieces are joined oldest first.
"""

import gzip
import json
import os

from backup_lib import CONTROL, last_line, must, set_up
from fs import Cluster, checkin, launcher, verdict

bin = launcher()
with set_up(), Cluster(bin, "--memory-gb", "4.5") as c:
    at = lambda name: os.path.join(c.top, name + ".ndjson.gz")
    ids = lambda name: [json.loads(line)["id"] for line in gzip.open(at(name)) if line.strip()]
    c.save([checkin(1, i) for i in range(100)])
    must(c.run("export", "--output", at("monday")))
    c.save([checkin(1, i) for i in range(100, 200)])
    must(c.run("export", "--output", at("friday"), "--since", at("monday")))
    with open(at("week"), "wb") as f:
        for day in ("monday", "friday") if CONTROL else ("friday", "monday"):
            f.write(open(at(day), "rb").read())
    checked = must(c.run("import", "--check", at("week")))
    c.save([checkin(1, i) for i in range(200, 210)])
    result = c.run("export", "--output", at("next"), "--since", at("week"))
    if result.returncode:
        verdict(not CONTROL, "the joined file is refused: " + last_line(result))
    again = set(ids("next")) & set(ids("week"))
    both = c.run("import", "--check", at("week"), at("next"))
    verdict(
        not again and len(ids("next")) == 10,
        "the week's file has '%s'; --since it gave %d events for 10 new ones, %d of them repeats; --check of both: exit %d, %s"
        % (checked.stdout.strip(), len(ids("next")), len(again), both.returncode, (both.stdout + both.stderr).strip()),
    )
