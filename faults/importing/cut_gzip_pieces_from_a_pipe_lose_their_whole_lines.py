"""A full export and the next piece, both gzipped, are joined, and the second is only cut short. They go to `import --partial` through a pipe.

Right: the whole member is saved, the cut one is named and not saved, and `gunzip -c` with `--partial` then gives all its whole lines.
Usage: SCRIPT bin/feedshift [control]. The control names the same bytes as a file.
"""

import subprocess
import zlib
from pathlib import Path

from apps_lib import Dev, folder
from fs import checkin
from operator_lib import main, say


def body(bin, control):
    with folder() as top:

        def run(dir, *args, **more):
            return subprocess.run([bin, *args, "--dir", top + dir, "--dc", "east"], capture_output=True, timeout=60, **more)

        monday, tuesday, joined = (Path(top, name + ".ndjson.gz") for name in ("monday", "tuesday", "joined"))
        with Dev(bin, top, "--dir", top + "/old") as dev:
            dev.save([checkin(id % 97, id) for id in range(2000)])
            run("/old", "export", "--output", monday, check=True)
            dev.save([checkin(id % 97, id) for id in range(2000, 6000)])
            run("/old", "export", "--output", tuesday, "--since", monday, check=True)
        torn = tuesday.read_bytes()[:-500]
        whole = 2000 + zlib.decompressobj(31).decompress(torn).count(b"\n")
        joined.write_bytes(monday.read_bytes() + torn)
        with Dev(bin, top, "--dir", top + "/new"):
            r = run("/new", "import", "--partial", joined if control else "-", input=joined.read_bytes())
            say("the import gave", r.returncode, r.stdout.decode().strip(), r.stderr.decode()[:200])
            first = len(run("/new", "export", check=True).stdout.splitlines())
            run("/new", "import", "--partial", "-", input=subprocess.run(["gunzip", "-c", joined], capture_output=True).stdout)
            saved = len(run("/new", "export", check=True).stdout.splitlines())
        is_named = r.returncode == 1 and b"gunzip -c" in r.stderr
        return is_named and first == 2000 and saved >= whole, "%d lines are saved at first, and then %d of the %d whole ones" % (first, saved, whole)


main(body)
