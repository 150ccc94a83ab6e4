"""`likes` does not fit the list nodes, so it stays `building` on both sides, which is to harm nothing. Then the west is refilled.
Afterwards both sides must take posts and answer feed reads, as they did before.

The control does not enable the view.
"""

from fs import until
from operator_lib import Deployed, SetUp, main, say
from optional_lib import App, load, views

LINES = [
    line
    for dc in ("east", "west")
    for line in ["%s%d %s 1 %slog,control,row" % (dc[0], i, dc, "gateway," * (i == 1)) for i in (1, 2, 3)] + ["%sl %s 1 list" % (dc[0], dc)]
]


def watch(c, seconds):
    apps = {g: App(c, g, seconds) for g in ("e1", "w1")}
    for g, app in apps.items():
        app.join()
        say(g, app, views(c, g).get("likes"), c.get(g, "/v1/admin/migration")[1].get("list_store"))
    return apps


def body(bin, control):
    with Deployed(bin, LINES, "--no-tls", "--partitions", "2", "--shards", "1", "--cut-ms", "100") as c:
        load(c, "e1", 0, 3_000_000)
        if not control:
            c.must("views", "enable", "likes")
            if not until(lambda: all(views(c, g).get("likes", {}).get("blocked") for g in ("e1", "w1")), 90):
                raise SetUp("the view was to lack room: %s" % views(c, "e1"))
        if not until(lambda: not any(app.failures() for app in watch(c, 3).values()), 20):
            raise SetUp("calls fail before the refill")
        west = c.names("west")
        c.stop(*west)
        c.must("abandon", "--dc", "west")
        for name in west:
            c.start(name)
        until(lambda: all(c.monitor(name, "/healthz")[0] == 200 for name in west), 90)
        refill = c.run("refill", "--dc", "west", timeout=50)
        say("refill gave", refill.returncode, (refill.stdout + refill.stderr)[-300:])
        apps = watch(c, 10)
        return not any(app.failures() for app in apps.values()), "east: %s; west: %s" % (apps["e1"], apps["w1"])


main(body)
