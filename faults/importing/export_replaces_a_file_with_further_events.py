"""`export -o FILE` destroys events that the cluster never had, and says that the new export has them all.

Promise (docs/importing.md): it replaces an earlier export "only if this data center still has all of that export's events", and "refuses to replace
any other file".
Trigger: the file is an export joined with further events that have yet to be imported, which `import` takes as one input.
Control: the file has only the further events.
"""

import json
import os

from fs import checkin, launcher
from loss_lib import CONTROL, run, say
from sickness_lib import SmallRig

LINES = ["e1 east 1 log,control,row,gateway"] + ["e%d east 1 log,control,row" % i for i in (2, 3)]


def main():
    with SmallRig(launcher(), LINES, "--shards", "1", "--partitions", "1", "--store", "row") as c:
        c.save([checkin(9, id) for id in range(1, 11)], "e1")
        file = os.path.join(c.top, "all.ndjson")
        c.must("export", "-o", file)
        with open(file, "w" if CONTROL else "a") as f:
            f.writelines(json.dumps(checkin(8, id, text="only here")) + "\n" for id in range(1, 1001))
        say("import --check:", (r := c.run("import", "--check", file)).returncode, r.stdout, r.stderr)
        r = c.run("export", "-o", file)
        with open(file) as f:
            left = f.read().count("only here")
        return left == 1000, "%d of the 1,000 further events are left; exit %d: %s" % (left, r.returncode, " ".join(r.stderr.split())[-300:])


run(main)
