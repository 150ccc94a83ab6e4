"""After `abandon`, sessions, exports and a purge no longer wait for the other side, and a refill brings it back with all its events.

Usage: SCRIPT bin/feedshift. Up to 0.8.0 there was no such command.
"""

import subprocess

from clients_lib import main, warm
from fs import checkin, until

WEST = "west-gateway-1"


def body(c):
    warm(c)
    c.save([checkin(5, 1, restaurant=9, text="A text that is to be erased")], WEST)
    until(lambda: c.checkins(9) == 1, 10)
    c.run("local", "partition")
    session = {"Feedshift-Session": c.post([checkin(5, 2, restaurant=9)], WEST)[2]["Feedshift-Session"]}
    c.kill(*c.names("west"))
    c.run("local", "heal")
    c.save([{"id": 3, "actor": 5, "time": checkin(5, 3)["time"], "type": "delete", "post": {"author": 5, "id": 1}}])

    def posts(gateway):
        status, page, _ = c.get("/v1/users/5/posts", gateway)
        return status == 200 and [entry["id"] for entry in page["entries"]]

    got = {
        "the session before": c.get("/v1/users/5/feed", headers=session)[0],
        "abandon": c.run("abandon", "--dc", "west").returncode,
        "the session is told": until(lambda: c.get("/v1/users/5/feed", headers=session)[0] == 409, 5),
        "Feedshift-Behind": c.get("/v1/users/5/feed")[2]["Feedshift-Behind"],
        "export": c.run("export", stdout=subprocess.DEVNULL).returncode,
        "purge": c.run("purge", "--wait", "--dc", "east").returncode,
        "refill": c.run("refill", "--dc", "west", timeout=300).returncode,
        "both have the stranded post alone": until(lambda: posts(WEST) == posts("east-gateway-1") == ["2"], 10),
    }
    return list(got.values()) == [503, 0, True, None, 0, 0, 0, True], str(got)


main(body)
