"""A purge leaves the text of a closed account's edit in the log's files, if the edited post never arrived.

Control: the post arrives.
"""

import pathlib
import sys

from fs import T0, Cluster, checkin, launcher, verdict

TEXT = "words that their author wants gone"

with Cluster(launcher(), "--memory-gb", "5") as c:
    if "control" in sys.argv[2:]:
        c.save([checkin(1, 1)])
    c.save([{"id": 2, "actor": 1, "time": T0 + 2, "type": "edit", "post": {"author": 1, "id": 1}, "text": TEXT}])
    c.save([{"id": 3, "actor": 1, "time": T0 + 3, "type": "close"}])
    c.run("purge", "--wait").check_returncode()
    c.run("local", "down")
    left = sum(file.is_file() and TEXT.encode() in file.read_bytes() for file in pathlib.Path(c.dir).rglob("*"))
    verdict(left == 0, f"after the purge, {left} files hold the text")
