"""A whole gzip file of events has lost one block of 4 KiB, which reads as zeros. The file still ends with its checksum and size.
The decoder misses the end, and the size is off by over 64 KiB, so `import --partial` takes the file for one that is only cut short.
It saves events that nobody sent.

Usage: SCRIPT bin/feedshift [control]. The control cuts the file at the same block. Only some files and blocks have this effect,
so the script searches for one with zlib.
"""

import gzip
import json
import os
import random
import zlib

from backup_lib import CONTROL, must, set_up
from erasure_lib import Dev, said
from fs import T0, launcher, verdict

BLOCK = 4096
FIRST_SEED = 0
LINE = '{"id":"%d","actor":"%d","time":%d,"type":"checkin","restaurant":"%d" }\n'


def parsed(lines):
    return {json.dumps(json.loads(line), sort_keys=True) for line in lines if b'"actor"' in line}


def garbles(data, packed, at):
    decoder = zlib.decompressobj(31)
    try:
        head = decoder.decompress(packed[:at])
        out = head + decoder.decompress(bytes(BLOCK) + packed[at + BLOCK :])
        start = head.rfind(b"\n") + 1
        line = out[start : out.index(b"\n", start)]
        event, right = json.loads(line), json.loads(data[start : data.index(b"\n", start)])
    except (zlib.error, ValueError):
        return False
    is_valid = line.count(b":") == 5 and event.keys() == right.keys() and event["type"] == "checkin" and len(str(event["time"])) <= 13
    is_valid = is_valid and all(event[k].isdigit() and event[k][0] != "0" and len(event[k]) < 19 for k in ("id", "actor", "restaurant"))
    return is_valid and line not in data and not decoder.eof and abs(len(out) - len(data)) > 1 << 16


def search():
    for seed in range(FIRST_SEED, 20000):
        rng = random.Random(seed)
        first, users, places = rng.randrange(10**6), rng.randrange(2, 900), rng.randrange(1, 30)
        data = "".join(LINE % (first + i, 100 + i % users, T0 + i, 7 + i % places) for i in range(5000)).encode()
        packed = gzip.compress(data, 6)
        for at in range(BLOCK, len(packed) - BLOCK - 8, BLOCK):
            if garbles(data, packed, at):
                print("seed %d: block %d of %d" % (seed, at // BLOCK, len(packed) // BLOCK))
                return data, packed, at
    raise RuntimeError("no such block")


with set_up(), Dev(launcher()) as new:
    data, packed, at = search()
    path = os.path.join(new.top, "damaged.ndjson.gz")
    with open(path, "wb") as f:
        f.write(packed[:at] + (b"" if CONTROL else bytes(BLOCK) + packed[at + BLOCK :]))
    result = new.run("import", "--partial", path, "--dc", "east")
    print(result.stdout.strip(), "|", said(result), flush=True)
    invented = parsed(must(new.run("export", "--dc", "east")).stdout.encode().split(b"\n")) - parsed(data.split(b"\n"))
    with open(path, "wb") as f:
        f.write(packed)
    again = new.run("import", path, "--dc", "east")
verdict(not invented, "%d events were saved that nobody sent: %s. A sound copy's import then gave %s" % (len(invented), sorted(invented)[:2], said(again)))
