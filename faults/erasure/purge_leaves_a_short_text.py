"""A purge leaves a deleted text of up to 8 bytes in the log's files, since the event's hash does not fit in its place.

Control: the text has one more byte.
"""

import pathlib
import sys

from fs import T0, Cluster, checkin, launcher, verdict

TEXT = "Bob lied!" if "control" in sys.argv[2:] else "Bob lied"

with Cluster(launcher(), "--memory-gb", "5") as c:
    c.save([checkin(1, 1, text=TEXT), {"id": 2, "actor": 1, "time": T0 + 2, "type": "delete", "post": {"author": 1, "id": 1}}])
    c.run("purge", "--wait").check_returncode()
    c.run("local", "down")
    left = sum(file.is_file() and TEXT.encode() in file.read_bytes() for file in pathlib.Path(c.dir).rglob("*"))
    verdict(left == 0, f"after the purge, {left} files hold the text")
