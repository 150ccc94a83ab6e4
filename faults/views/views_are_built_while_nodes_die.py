"""A cluster with a history gains both optional views under writes, while its east moves and one node of each role is killed. A read
may get 501 or 503, but no answer for a part of the history, and none without its viewer's last tap. At the end, both data centers
must have every list right. With OLD_RELEASE, that launcher makes the history, and the nodes are upgraded in turn first."""

import os
import random
import threading
import time

from fs import T0, Cluster, checkin, launcher, until, verdict

STARS = range(1, 6)
GATEWAYS = {"east-gateway-1": 100_001, "west-gateway-1": 100_002}


def switch(actor, id, at, star, is_like, is_on):
    kind = ("" if is_on else "un") + ("like" if is_like else "follow")
    subject = {"post": {"author": star, "id": 1}} if is_like else {"user": star}
    return dict(subject, id=id, actor=actor, time=T0 + at, type=kind)


def model(events, star, is_like):
    """The list as (time, user), newest first."""
    mine = [e for e in events if (e.get("post", {}).get("author") if is_like else e.get("user")) == star]
    deciding = {e["actor"]: e for e in sorted(mine, key=lambda e: (e["time"], e["id"]))}
    return sorted(((e["time"], e["actor"]) for e in deciding.values() if not e["type"].startswith("un")), reverse=True)


def listed(c, gateway, star, is_like):
    path = "/v1/users/%d/%s?limit=200" % (star, "posts/1/likers" if is_like else "followers")
    items, cursor = [], ""
    while cursor is not None:
        status, page, _ = c.get(path + (cursor and "&cursor=" + cursor), gateway)
        if status != 200:
            return None
        items += [(item["time"], int(item["user"])) for item in page["items"]]
        cursor = page["next"]
    return items


class Tapper(threading.Thread):
    """Likes and unlikes the first star's post, and reads it after each tap."""

    def __init__(self, cluster, gateway, old_likers):
        super().__init__(daemon=True)
        self.cluster, self.gateway, self.old_likers = cluster, gateway, old_likers
        self.sent, self.wrong, self.answers, self.is_over = [], [], 0, False
        self.start()

    def run(self):
        actor = GATEWAYS[self.gateway]
        while not self.is_over:
            number = len(self.sent) + 1
            is_on = number % 2 == 1
            self.sent.append(switch(actor, number, number, 1, True, is_on))
            self.cluster.save(self.sent[-1:], self.gateway, 180)
            status, entry, _ = self.cluster.get("/v1/users/1/posts/1?include=likes&viewer=%d" % actor, self.gateway)
            if status == 200:
                self.answers += 1
                if entry["liked"] != is_on or entry["likers"] - self.old_likers - is_on not in (0, 1):
                    self.wrong.append(entry)
            elif status not in (0, 501, 503):
                self.wrong.append((status, entry))
            time.sleep(0.05)


def command(c, *args):
    done = c.run(*args, timeout=400)
    if done.returncode:
        verdict(False, "%s: %s" % (" ".join(args), (done.stdout + done.stderr)[-600:]))


def restart(c, names):
    for name in names:
        c.kill(name)
        command(c, "local", "start", name)


def main():
    draw = random.Random(1)
    history = [checkin(star, 1) for star in STARS] + [
        switch(draw.randrange(10, 4000), id, draw.randrange(1000), draw.choice(STARS), draw.random() < 0.5, draw.random() < 0.7) for id in range(60_000)
    ]
    with Cluster(os.environ.get("OLD_RELEASE", launcher()), "--shards", "4", "--partitions", "2", "--memory-gb", "6") as c:
        c.save(history)
        if c.bin != launcher():
            c.bin = launcher()
            restart(c, c.names("east") + c.names("west"))
        likes = sum(e["type"] == "like" and e["post"]["author"] == 1 for e in history)
        if not until(lambda: all("'likes': %d," % likes in str(c.get("/v1/users/1/posts/1/counters", g)[1]) for g in GATEWAYS), 120):
            verdict(False, "the history never showed")
        tappers = [Tapper(c, gateway, len(model(history, 1, True))) for gateway in GATEWAYS]
        command(c, "migrate", "start", "--dc", "east")
        for view, roles in (("likes", ("list", "log")), ("graph", ("row", "control"))):
            command(c, "views", "enable", view)
            restart(c, [c.names("east", role)[-1] for role in roles])
        for view in ("likes", "graph"):
            command(c, "views", "enable", view, "--wait")
        until(lambda: all(tapper.answers > 20 for tapper in tappers), 30)
        for tapper in tappers:
            tapper.is_over = True
            tapper.join()
            history += tapper.sent

        lists = [(gateway, star, is_like) for gateway in GATEWAYS for star in STARS for is_like in (True, False)]
        is_whole = until(lambda: all(listed(c, *each) == model(history, *each[1:]) for each in lists), 30)
        answers, wrong = [tapper.answers for tapper in tappers], [each for tapper in tappers for each in tapper.wrong]
        saw = "%s reads were answered, %d were wrong %s, and the lists are %s" % (answers, len(wrong), wrong[:2], "right" if is_whole else "wrong")
        verdict(is_whole and min(answers) > 20 and not wrong, saw)


main()
