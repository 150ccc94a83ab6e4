"""`move.py copy` meets a photo with a `caption`, and rows under names that it does not know.

Right: it fails and names each, since a saved post cannot gain a field later. Once the script is fitted, the caption is the post's text.
Usage: SCRIPT bin/feedshift. Needs redis-server, and /usr/bin/python3 with redis.
"""

from importing_lib import desk_with_redis, verdict
from operator_lib import main

STRANGERS = {
    "user:1:following": "SADD %s 2",
    "liked-by:1:1": "ZADD %s 5 2",
    "review:1:2": "HSET %s text Good",
    "follows:1": "RPUSH %s 2",
    "post:1:9:json": "SET %s {}",
}


def body(bin, control):
    with desk_with_redis(bin) as d:

        def names(word):
            copy = d.run(*d.move, "copy")
            return copy.returncode == 1 and word in copy.stderr and "Traceback" not in copy.stderr

        d.run(*d.move, "begin", check=True)
        d.redis("SET reviews:1:1 {}")
        checks = {"a copy that finds no row among the keys fails": names("KINDS")}
        d.redis("HSET post:1:1 type photo time 1767225600000 restaurant 7 url https://example.com/a.jpg caption 'Best dosa'")
        checks["the copy names the caption"] = names("caption")
        d.fit_move('FIELDS["caption"] = "text"')
        for key, command in STRANGERS.items():
            d.redis(command % key)
            checks["the copy names " + key] = names(key)
            d.redis("DEL " + key)
        d.redis("SADD v2:following:7 8")
        d.fit_move(r'KINDS["following"] = r"v2:following:\d+"')
        checks["a shape must say which digits are the user"] = names("(?P<user>")
        d.fit_move(r'KINDS["following"] = r"v2:following:(?P<user>\d+)"')
        d.run(*d.importing, "-", input=d.run(*d.move, "copy").stdout)
        checks["the fitted copy keeps the caption"] = d.read("/v1/users/1/posts/1?viewer=1").get("text") == "Best dosa"
        checks["and the follow"] = d.read("/v1/users/7/follows/8") == {"follows": True}
        return verdict(checks)


main(body)
