"""A full export's gzip file is cut short. It is joined with the next piece, which is small and not compressed, and given to `import --partial`.

Right: the import fails, and has saved only events that were exported, so the sound files then import.
Usage: SCRIPT bin/feedshift [control]. The control joins the same piece with spaces in place of its last line's tabs. PIPE=1 imports from a pipe, without --partial.
The script picks one of the cuts at which the next piece's bytes complete the torn line.
"""

import contextlib
import gzip
import json
import os
import random
import re
import subprocess
import zlib
from pathlib import Path

from apps_lib import Dev, folder
from fs import checkin
from operator_lib import SetUp, main, say


def events(data):
    return [json.loads(line) for line in data.splitlines() if line.strip()]


def garbles(joined, sound):
    with contextlib.suppress(zlib.error, ValueError, StopIteration):
        decoder = zlib.decompressobj(31)
        got, want = next(pair for pair in zip(decoder.decompress(joined).splitlines(), sound, strict=False) if pair[0] != pair[1])
        if got.count(b":") != want.count(b":"):
            return False
        got, want = json.loads(got), json.loads(want)
        return (
            not decoder.eof
            and got != want
            and dict(got, restaurant=0) == dict(want, restaurant=0)
            and re.fullmatch("[1-9][0-9]{0,17}", str(got.get("restaurant")))
        )
    return False


def body(bin, control):
    with folder() as top:

        def run(dir, *args, **more):
            return subprocess.run([bin, *args, "--dir", top + dir, "--dc", "east"], capture_output=True, timeout=60, **more)

        monday, tuesday, joined = (Path(top, name) for name in ("monday.ndjson.gz", "tuesday.ndjson", "joined"))
        draw = random.Random(1)
        with Dev(bin, top, "--dir", top + "/old") as dev:
            dev.save([checkin(draw.randrange(9999), id, draw.randrange(1, 99)) for id in range(4000)])
            run("/old", "export", "--output", monday, check=True)
            dev.save([checkin(draw.randrange(9999), id) for id in range(4000, 4003)])
            run("/old", "export", "--output", tuesday, "--since", monday, check=True)
        first, second = monday.read_bytes(), tuesday.read_bytes()
        whole = gzip.decompress(first)
        sound, tried = whole.splitlines(), range(len(first) // 4, len(first) // 4 + 8000)
        cuts = [cut for cut in tried if garbles(first[:cut] + second, sound)]
        if not cuts or b"\t" not in second[-8:]:
            raise SetUp("no cut garbles an event, or the export ends with %r" % second[-8:])
        say(len(cuts), "of", len(tried), "cuts garble a restaurant; the next piece ends with", second[-8:])
        joined.write_bytes(first[: cuts[0]] + (second[:-8] + second[-8:].replace(b"\t", b" ") if control else second))
        with Dev(bin, top, "--dir", top + "/new"):
            torn = run("/new", "import", *(["-"] if os.environ.get("PIPE") else ["--partial", joined]), input=joined.read_bytes())
            say("the torn input gave", torn.returncode, torn.stdout.decode().strip(), torn.stderr.decode()[-200:])
            exported = {json.dumps(event) for event in events(whole + second)}
            again = run("/new", "import", monday, tuesday)
            strange = [event for event in events(run("/new", "export", check=True).stdout) if json.dumps(event) not in exported]
        return not strange and again.returncode == 0, "events that nobody sent: %s; the sound files then gave %d %s" % (
            strange,
            again.returncode,
            again.stderr.decode()[-200:],
        )


main(body)
