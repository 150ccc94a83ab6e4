"""`import --check` calls a file whole in which every line of one export is repeated, as after a second `cat ... >> FILE`.

It needs no cluster. control: only one line is repeated, which the check finds.
"""

import gzip
import os
import subprocess
import tempfile

from backup_lib import CONTROL, last_line, set_up
from fs import launcher, verdict
from paths import FIXTURES

bin = launcher()
with set_up(), tempfile.TemporaryDirectory(prefix="fsbug-") as top:
    whole = gzip.open(os.path.join(FIXTURES, "export_with_rivals.ndjson.gz")).read()
    path = os.path.join(top, "backup.ndjson")
    with open(path, "wb") as f:
        f.write(whole + (whole.split(b"\n")[5] + b"\n" if CONTROL else whole))
    result = subprocess.run([bin, "import", "--check", path], capture_output=True, text=True)
    verdict(result.returncode == 1, "exit %d: %s" % (result.returncode, last_line(result)))
