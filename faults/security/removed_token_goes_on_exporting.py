"""A token that has been removed goes on receiving its export, with every text, and holds up every purge meanwhile.

Promise (docs/deploying.md): a removed token stops working within a second of copying the file, and `tokens remove` is the remedy for a stolen one.
Trigger: the holder of a `read` token has begun an export, and reads it slowly. The operator removes the token and copies the file.
Right: some seconds after the removal, the export gives no more than what was already in the sockets' buffers.
Control: the export begins after the removal.
"""

import http.client
import json
import time

from fs import checkin, until
from operator_lib import Deployed, main, say
from pairs_lib import EAST, ONE, need, said

POSTS, TEXT = 3000, "x" * 30000
BUFFERED = 30 << 20


def body(bin, control):
    with Deployed(bin, EAST, *ONE) as c:
        for first in range(1, POSTS, 50):
            c.save([checkin(id, id, text=TEXT) for id in range(first, first + 50)], "e1")
        c.must("tokens", "add", "backup", "--scope", "read", "--client-file", c.top + "/backup.json")
        with open(c.top + "/backup.json.tokens") as f:
            token = json.load(f)["admin_token"]
        c.spread()
        need(until(lambda: c.get("e1", "/v1/users/1/posts", token=token)[0] == 200, 10), "the token does not work")

        def begin():
            connection = c.connect("e1", timeout=30)
            connection.request("GET", "/v1/admin/export", headers={"Authorization": "Bearer " + token})
            return connection.getresponse()

        if not control:
            export = begin()
            need(export.status == 200 and export.read(1000), "the export does not begin")
        c.must("tokens", "remove", "backup")
        c.spread()
        need(until(lambda: c.get("e1", "/v1/users/1/posts", token=token)[0] == 401, 10), "the token is not removed")
        if control:
            export = begin()

        c.save([dict(id=10**6, actor=1, time=checkin(1, 1)["time"], type="delete", post={"author": 1, "id": 1})], "e1")
        purge = c.run("purge", "--wait", "--patience", "10")
        say("purge", said(purge))
        time.sleep(3)
        size = lines = 0
        try:
            while export.status == 200 and (piece := export.read(1 << 20)):
                size, lines = size + len(piece), lines + piece.count(b"\n")
        except (OSError, http.client.HTTPException) as e:
            say("the export has ended:", type(e).__name__)
        saw = "after the removal, the token's export had status %d and gave %d MB with %d of %d posts. A purge meanwhile gave exit %d"
        return size < BUFFERED, saw % (export.status, size // 10**6, lines, POSTS, purge.returncode)


main(body)
