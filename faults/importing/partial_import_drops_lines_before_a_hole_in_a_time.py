"""An export has lost one block of 4 KiB, which reads as zeros, and that block begins inside a line's `time`.
`import --partial` must save every event before that line. The gateway blames the field `time`, so the import takes the line for an exported
event that is dated ahead, and sends the whole request to the restore call, which refuses it too. Thousands of whole lines before the torn one
are never saved, nor is any erased line, and the message names only the torn line.

Usage: SCRIPT bin/feedshift [control]. The control loses a block that begins in a restaurant's id.
"""

import json
import os
import re

from backup_lib import CONTROL, must, set_up
from erasure_lib import Dev, deletes, said, secrets
from fs import checkin, launcher, verdict

BLOCK = 4096
BEFORE_THE_HOLE = rb'"restaurant":"\d*$' if CONTROL else rb'"time":\d*$'


def parsed(data):
    return {json.dumps(json.loads(line), sort_keys=True) for line in data.split(b"\n")[:-1] if line.strip()}


def glues(data, at):
    line = data[:at].rpartition(b"\n")[2] + data[at + BLOCK :].partition(b"\n")[0]
    return line.count(b'"') % 2 == 0 and line.startswith(b"{") and line.count(b"{") == line.count(b"}") == 1 and line.endswith(b" }")


with set_up(), Dev(launcher()) as old, Dev(launcher()) as new:
    posts = secrets(40)
    old.save(posts + deletes(posts))
    must(old.run("purge", "--wait", "--dc", "east"))
    old.save([checkin(100 + i % 500, i, restaurant=10000 + i, text="x" * (i * i % 23)) for i in range(9000)])
    data = must(old.run("export", "--dc", "east")).stdout.encode()
    blocks = range(BLOCK, len(data) - 2 * BLOCK, BLOCK)
    fitting = [at for at in blocks if glues(data, at) and re.search(BEFORE_THE_HOLE, data[at - 40 : at])]
    at = fitting[-1]
    print("%d of the export's %d blocks are of this kind" % (len(fitting), len(blocks)))
    path = os.path.join(new.top, "damaged.ndjson")
    with open(path, "wb") as f:
        f.write(data[:at] + bytes(BLOCK) + data[at + BLOCK :])
    for _ in range(2):
        result = new.run("import", "--partial", path, "--dc", "east")
        print(result.stdout.strip(), "|", said(result), flush=True)
    whole = parsed(data[:at])
    missing = whole - parsed(must(new.run("export", "--dc", "east")).stdout.encode())
verdict(
    not missing,
    "after two runs, %d of the %d whole lines before the torn one are not saved, %d of them erased ones"
    % (len(missing), len(whole), sum('"erased"' in line for line in missing)),
)
