"""Without a UTF-8 locale, as under cron or in a plain container, commands could not use paths with letters outside ASCII.

Usage: SCRIPT bin/feedshift [control]. Needs no cluster. The control run sets LC_ALL=C.UTF-8.
"""

import os
import subprocess
import tempfile

from fs import checkin, ndjson
from operator_lib import main


def body(bin, is_control):
    env = {k: v for k, v in os.environ.items() if not k.startswith(("LC_", "LANG"))}
    if is_control:
        env["LC_ALL"] = "C.UTF-8"
    failed = 0
    with tempfile.TemporaryDirectory() as top:
        for folder, name in ("donn\u00e9es", "events.ndjson"), ("plain", "caf\u00e9s.ndjson"):
            path = os.path.join(top, folder).encode()
            os.mkdir(path)
            with open(os.path.join(path, name.encode()), "wb") as f:
                f.write(ndjson([checkin(1, 1)]))
            r = subprocess.run([bin, "import", "--check", name.encode()], cwd=path, env=env, capture_output=True, text=True, errors="replace")
            print("%a in %a: exit code %d, %a" % (name, folder, r.returncode, (r.stdout + r.stderr).strip()[:160]))
            failed += r.returncode != 0
    return not failed, "`import --check` refused %d of 2 sound files" % failed


main(body)
