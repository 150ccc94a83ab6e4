"""Among valid changes, the app records some that cannot be saved: a follow of oneself, a member that is no id, an unknown key and so on.

Right: the relay saves all valid ones, and keeps and names the others. Once `move.py` is mended, a restart saves what it now can.
Usage: SCRIPT bin/feedshift. Needs redis-server, and /usr/bin/python3 with redis.
"""

from apps_lib import running
from fs import T0, checkin, until
from importing_lib import desk_with_redis, verdict
from operator_lib import main

POST = "create", "type", "checkin", "time", str(T0), "restaurant", "8"
BAD = [
    ("following:2", "add", "2"),
    ("following:2", "add", "alice"),
    ("following:2:requests", "add", "4"),
    ("post:2:1", *POST, "caption", "Best dosa"),
    ("post:2:2", *POST, "text", "x" * 40_000),
    ("post:2:3", *POST, "text", b"caf\xe9"),
    ("post:2:4", *POST, "rating", "four"),
    ("post:2:5", *POST, "text", "another post has this id"),
]


def body(bin, control):
    with desk_with_redis(bin) as d:

        def set_aside():
            return int(d.redis("HLEN feedshift:set-aside"))

        d.dev.save([checkin(2, 5)])
        d.run(*d.move, "begin", check=True)
        for number, change in enumerate(BAD):
            d.change(*change)
            d.change("following:3", "add", str(10 + number))
        with open(d.top + "/relay.log", "w+", errors="replace") as log:
            with running([*d.move, "relay"], env=d.env, stderr=log) as relay:
                until(lambda: relay.poll() is not None or d.redis("XLEN feedshift:outbox") == "0", 30)
                checks = {"the relay goes on": relay.poll() is None}
            log.seek(0)
            said = log.read()
        checks["every valid change is saved"] = d.read("/v1/users/3/counters?viewer=3")["follows"] == len(BAD)
        checks["no other is"] = sum(d.read("/v1/users/2/counters?viewer=2").values()) == 1
        checks["the others are kept and named"] = set_aside() == len(BAD) and all(change[0] in said for change in BAD)
        checks["`end` waits for them"] = d.run(*d.move, "end").returncode == 1
        d.fit_move('FIELDS["caption"] = "text"')
        with running([*d.move, "relay"], env=d.env):
            until(lambda: set_aside() < len(BAD), 30)
        checks["a restart saves the mended one"] = d.read("/v1/users/2/posts/1?viewer=2").get("text") == "Best dosa" and set_aside() == len(BAD) - 1
        return verdict(checks)


main(body)
