"""A full export's gzip file is cut short, as by a broken copy. It is joined with the next piece, which is small, and restored from a pipe.

Right: the import fails, and has saved only events that were exported, so a sound copy then imports. The control leaves the next piece out.
The script picks one of the cuts at which the next piece's bytes complete the torn line. PARTIAL=1 gives the joined file to `--partial` instead.
"""

import contextlib
import gzip
import json
import os
import random
import re
import shutil
import subprocess
import zlib
from pathlib import Path

from fs import checkin
from operator_lib import Deployed, SetUp, main, say
from pairs_lib import said

NODES = ["e1", "e2", "e3"]
FLAGS = "--no-tls", "--partitions", "1", "--shards", "1", "--content-shards", "0", "--store", "row"


def events(path):
    return [json.loads(line) for line in gzip.decompress(path.read_bytes()).splitlines() if line.strip()]


def garbles(joined, sound):
    with contextlib.suppress(zlib.error, ValueError, StopIteration):
        got, want = next(pair for pair in zip(zlib.decompressobj(31).decompress(joined).splitlines(), sound, strict=False) if pair[0] != pair[1])
        got, want = json.loads(got), json.loads(want)
        return got != want and dict(got, restaurant=0) == dict(want, restaurant=0) and re.fullmatch("[1-9][0-9]{0,17}", str(got.get("restaurant")))
    return False


def body(bin, control):
    with Deployed(bin, [name + " east 1 log,control,row,gateway" for name in NODES], *FLAGS) as c:
        monday, tuesday, joined, after = (Path(c.top, name + ".ndjson.gz") for name in ("monday", "tuesday", "joined", "after"))
        draw = random.Random(1)
        c.save([checkin(draw.randrange(9999), id, draw.randrange(1, 99)) for id in range(2000)], "e1")
        c.must("export", "--output", str(monday))
        c.save([checkin(draw.randrange(9999), id) for id in range(2000, 2020)], "e1")
        c.must("export", "--output", str(tuesday), "--since", str(monday))
        first, second = monday.read_bytes(), tuesday.read_bytes()
        sound = gzip.decompress(first).splitlines()
        cuts = [cut for cut in range(len(first) // 2, len(first) // 2 + 2000) if garbles(first[:cut] + second, sound)]
        if not cuts:
            raise SetUp("no cut garbles an event")
        say(len(cuts), "of 2000 cuts garble a restaurant")
        joined.write_bytes(first[: cuts[0]] + (b"" if control else second))

        c.stop(*NODES)
        shutil.rmtree(os.path.join(c.top, "data"))
        for name in NODES:
            c.start(name, "--new-cluster")
        c.await_ready()
        source = ["--partial", joined] if os.environ.get("PARTIAL") else ["-"]
        torn = subprocess.run([bin, "import", *source, "--config", c.config], input=joined.read_bytes(), capture_output=True, timeout=60)
        say("the torn input gave", torn.returncode, torn.stderr.decode()[-200:])
        again = c.run("import", str(monday), str(tuesday))
        c.must("export", "--output", str(after))
        exported = events(monday) + events(tuesday)
        strange = [event for event in events(after) if event not in exported]
        return not strange and again.returncode == 0, "events that nobody sent: %s; the sound files then gave %s" % (strange, said(again))


main(body)
