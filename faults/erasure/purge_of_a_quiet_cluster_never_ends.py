"""A purge on the row store never ends once the writes have stopped, and row files keep the deleted text.

Control: writes go on meanwhile.
"""

import pathlib
import sys
import threading
import time

from fs import T0, Cluster, checkin, launcher, verdict

CONTROL = "control" in sys.argv[2:]
TEXT = "a text that its author regrets"


def keep_writing(c, stop):
    id = 1000
    while not stop.wait(0.2):
        id += 1
        c.post([checkin(actor, id, restaurant=actor) for actor in range(100, 200)])


with Cluster(launcher(), "--memory-gb", "5") as c:
    c.save([checkin(actor, 1, text=TEXT) for actor in range(20)])
    if c.run("migrate", "start", "--wait").returncode:
        sys.exit("the move did not end")
    for actor in range(20):
        c.save([{"id": 2, "actor": actor, "time": T0 + 2, "type": "delete", "post": {"author": actor, "id": 1}}])
        time.sleep(0.2)
    stop = threading.Event()
    if CONTROL:
        threading.Thread(target=keep_writing, args=(c, stop), daemon=True).start()
    purge = c.run("purge", "--wait", timeout=60)
    stop.set()
    status = c.get("/v1/admin/purge")[1]
    c.run("local", "down")
    left = [file for file in pathlib.Path(c.dir).rglob("*") if file.is_file() and TEXT.encode() in file.read_bytes()]
    verdict(purge.returncode == 0 and not left, "purge exits with %d, %d files hold the text, and the status is %s" % (purge.returncode, len(left), status))
