"""A lone data center takes writes and gains a second one, with no failed call and equal answers.

Usage: SCRIPT bin/feedshift [list]. With `list` the east has a list store. A call goes to the next gateway if one is restarting.
Afterwards, the east must not serve by itself from its earlier file, or from one that the west was deleted from.
"""

import json
import sys
import time

from fs import checkin, until
from operator_lib import Deployed, main, say
from writers_lib import Writers


class BehindABalancer:
    def __init__(self, c):
        self.c, self.get, self.gateways = c, c.get, c.names("east", "gateway")

    def call(self, _, *request):
        for gateway in self.gateways:
            answer = self.c.call(gateway, *request) if self.c.get(gateway, "/readyz")[0] == 200 else (0, "no gateway is ready", {})
            if answer[0]:
                break
        return answer


def join(c):
    c.put(c.hosts_file, "".join("w%d west 1 host=%s memory=1\n" % (i, c.new_host()) for i in (1, 2, 3)))
    c.must("nodes", "join", c.hosts_file)
    c.spread()
    for name in c.names("west"):
        c.start(name)
    until(lambda: all(c.monitor(name, "/healthz")[0] == 200 for name in c.names("west")), 90)
    early = c.run("refill", "--dc", "west")
    c.must("nodes", "restart", "--dc", "east", timeout=300)
    c.must("refill", "--dc", "west", timeout=300)
    return "nodes restart" in early.stderr


def serves_alone(c, text):
    east, gateway = c.names("east"), c.names("east", "gateway")[0]
    c.stop(*c.names())
    c.spread(east, text)
    for name in east:
        c.start(name)
    return until(lambda: c.get(gateway, "/v1/users/1/feed")[0] == 200, 30)


def body(bin, _):
    store = "list" if "list" in sys.argv[2:] else "row"
    lines = ["e%d east 1" % i for i in range(1, 5 if store == "list" else 4)]
    with Deployed(bin, lines, "--store", store, "--partitions", "2", "--shards", "4", "--cut-ms", "100") as c:
        east, alone, troubles = c.names("east", "gateway")[0], c.text(), []
        c.save([checkin(100 + i % 50, i, restaurant=8, text="Soup number %d is good" % i) for i in range(5000)], east)
        c.save([{"id": 9000, "actor": 100, "time": checkin(0, 0)["time"], "type": "delete", "post": {"author": 100, "id": 4950}}], east)
        for command in ("purge", "--wait"), ("migrate", "verify", "--wait"), ("nodes", "list"):
            c.must(*command)
        session = {"Feedshift-Session": c.get(east, "/v1/users/100/posts")[2]["Feedshift-Session"]}
        with Writers(BehindABalancer(c), east) as writers:
            if not join(c):
                troubles.append("refill did not ask for the restart")
            west = c.names("west", "gateway")[0]
            c.save([checkin(200, 9001, restaurant=8)], west)
            time.sleep(4)
            right, saw = writers.verdict(east, west)
        pages = [c.get(gateway, "/v1/restaurants/8/feed?limit=200", headers=session) for gateway in (east, west)]
        if any(status != 200 or "Feedshift-Behind" in headers or page["entries"] != pages[0][1]["entries"] for status, page, headers in pages):
            troubles.append("the sides' pages differ: %s" % [str(page[:2])[:200] for page in pages])
        say(saw, writers.failed[:3])
        deleted = json.dumps(dict(c.file, nodes=[node for node in c.file["nodes"] if node["dc"] == "east"]))
        troubles += ["it serves from %s" % label for label, text in (("its earlier file", alone), ("an edited file", deleted)) if serves_alone(c, text)]
        say(c.log(east).splitlines()[-1])
        return right and not writers.failed and not troubles, "%s; %d calls failed; other troubles: %s" % (saw, len(writers.failed), troubles)


main(body)
