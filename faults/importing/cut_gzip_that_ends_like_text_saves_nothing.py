"""An export's gzip file is only cut short, at a place where the last eight compressed bytes happen to be printable. About one cut in 2,000 is such.

Right: wherever the cut is, the import saves nothing and names the way out, and `gunzip -c` with `--partial` then gives all its whole lines.
Usage: SCRIPT bin/feedshift [control]. The control cuts at the next unprintable byte.
"""

import random
import re
import subprocess
import zlib
from pathlib import Path

from apps_lib import Dev, folder
from fs import checkin
from operator_lib import main, say

WORDS = re.compile(rb'[a-z0-9 .,:"{}]{7}|[A-Z ]{7}')


def body(bin, control):
    with folder() as top, Dev(bin, top, "--dir", top + "/d") as dev:

        def run(*args):
            return subprocess.run([bin, *args, "--dir", top + "/d", "--dc", "east"], capture_output=True, text=True, timeout=60)

        file, draw = Path(top, "backup.ndjson.gz"), random.Random(1)
        dev.save([checkin(draw.randrange(9999), id, draw.randrange(99)) for id in range(9000)])
        run("export", "--output", file).check_returncode()
        data = file.read_bytes()
        runs = [found for found in re.finditer(rb"([ -~]{8,})[\x80-\xff]", data) if len(found[1]) < 12 and not WORDS.match(found[1][-8:])]
        cut = runs[-1].end() - (0 if control else 1)
        file.write_bytes(data[:cut])
        whole = zlib.decompressobj(31).decompress(data[:cut]).count(b"\n")
        r = run("import", "--partial", file)
        say("the import gave", r.returncode, r.stdout.strip(), r.stderr[:150])
        is_named = r.returncode == 1 and "gunzip -c" in r.stderr and r.stdout.strip() == "0 saved, 0 duplicates"
        unpacked = Path(top, "backup.ndjson")
        unpacked.write_bytes(subprocess.run(["gunzip", "-c", file], capture_output=True).stdout)
        taken = sum(int(count.replace(",", "")) for count in re.findall(r"\d[\d,]*", run("import", "--partial", unpacked).stdout))
        return is_named and taken >= whole, "after gunzip, %d of the %d whole lines were sent" % (taken, whole)


main(body)
