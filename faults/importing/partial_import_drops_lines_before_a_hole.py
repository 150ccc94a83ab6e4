"""An export has lost one block of 4 KiB, which reads as zeros, as after a crash or a rescue from a bad disk. So one line is torn.
`import --partial` must save every event before that line. If the tear and the block's end both lie inside strings, or both outside, the reader takes the two halves
for one event. The gateway then refuses its whole batch, and up to 4,999 whole lines before the tear are not saved. Nor is any erased line before it.

Control: the file ends where the block begins.
"""

import json
import os

from backup_lib import CONTROL, must, set_up
from erasure_lib import Dev, deletes, said, secrets
from fs import checkin, launcher, verdict

BLOCK = 4096


def parsed(data):
    return {json.dumps(json.loads(line), sort_keys=True) for line in data.split(b"\n")[:-1] if line.strip()}


def glues(data, at):
    line = data[:at].rpartition(b"\n")[2] + data[at + BLOCK :].partition(b"\n")[0]
    return line.count(b'"') % 2 == 0 and line.startswith(b"{") and line.count(b"{") == line.count(b"}") == 1


with set_up(), Dev(launcher()) as old, Dev(launcher()) as new:
    posts = secrets(40)
    old.save(posts + deletes(posts))
    must(old.run("purge", "--wait", "--dc", "east"))
    old.save([checkin(100 + i % 500, i) for i in range(9000)])
    data = must(old.run("export", "--dc", "east")).stdout.encode()
    blocks = range(BLOCK, len(data) - 2 * BLOCK, BLOCK)
    gluing = [at for at in blocks if glues(data, at)]
    at = gluing[-1]
    print("%d of the export's %d blocks are of this kind" % (len(gluing), len(blocks)))
    path = os.path.join(new.top, "damaged.ndjson")
    with open(path, "wb") as f:
        f.write(data[:at] + (b"" if CONTROL else bytes(BLOCK) + data[at + BLOCK :]))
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
