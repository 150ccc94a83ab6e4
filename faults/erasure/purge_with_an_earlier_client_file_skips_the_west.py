"""A client file is made while the east is alone, and the west joins later. `purge --wait` with that file purges only the east, exits with 0,
and says that the texts are erased, with no "in the east". The west's logs keep them.

Right: the west is purged too, or the command refuses. Control: the client file is made after the join.
"""

import os

from fs import T0, checkin, until
from operator_lib import main
from pairs_lib import EAST, ONE, Sides, add_west, files_with, need, posts, said, start_all, write

TEXT = "a-text-that-must-be-erased"


def body(bin, control):
    with Sides(bin, EAST, *ONE) as c:
        client = os.path.join(c.top, "desk", "privacy.json")

        def make_client_file():
            c.must("tokens", "add", "privacy", "--scope", "admin", "--client-file", client)
            c.spread()

        if not control:
            make_client_file()
        add_west(c)
        c.spread()
        c.must("nodes", "restart", "--dc", "east")
        start_all(c, c.names("west"))
        c.must("refill", "--dc", "west")
        if control:
            make_client_file()
        write(c, "e1", [checkin(5, 1, text=TEXT), checkin(5, 2), {"id": 3, "actor": 5, "time": T0 + 3, "type": "delete", "post": {"author": 5, "id": 1}}])
        need(until(lambda: posts(c, "w1", 5)[1] == [2], 20), "nothing is mirrored")
        need(
            until(lambda: c.run("migrate", "status", "--dc", "west" if control else "east", config=client).returncode == 0, 20), "the client file does not work"
        )
        purge = c.run("purge", "--wait", config=client)
        need(purge.returncode != 124, "the purge did not end")
        left = files_with(os.path.join(c.top, "data"), TEXT)
        return purge.returncode != 0 or not left, "purge gave %s The text is in %s" % (said(purge), left)


main(body)
