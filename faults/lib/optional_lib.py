"""A model of the optional views, and a load whose reads are checked against it."""

import collections
import concurrent.futures
import os
import random
import shutil
import subprocess
import threading
import time

from fs import T0, checkin, until
from operator_lib import Deployed, SetUp, say

MAX = 2**63 - 1


def mix(v):
    m = (v + 0x9E3779B97F4A7C15) % 2**64
    m = (m ^ m >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    m = (m ^ m >> 27) * 0x94D049BB133111EB % 2**64
    return m ^ m >> 31


def like(actor, id, author, post, at=None, on=True):
    return {"id": id, "actor": actor, "time": T0 + (id if at is None else at), "type": "like" if on else "unlike", "post": {"author": author, "id": post}}


def follow(actor, id, user, at=None, on=True):
    return {"id": id, "actor": actor, "time": T0 + (id if at is None else at), "type": "follow" if on else "unfollow", "user": user}


def views(c, gateway):
    status, body, _ = c.get(gateway, "/v1/admin/views")
    return {v["name"]: v for v in body["views"]} if status == 200 else {}


def listed(c, gateway, path, limit=200, extra=""):
    items, cursor = [], ""
    while cursor is not None:
        status, page, _ = c.get(gateway, "%s?limit=%d%s%s" % (path, limit, cursor and "&cursor=" + cursor, extra))
        if status != 200:
            return (status, page)
        if page["next"] and len(page["items"]) != limit:
            return ("short page", page)
        items += [(item["time"], int(item["user"])) for item in page["items"]]
        cursor = page["next"]
    return items


def add_row_store(c, names, shards, *flags):
    c.put(c.hosts_file, "".join("%s %s 1 row host=%s memory=1\n" % (n, "west" if n[0] in "wx" else "east", c.new_host()) for n in names))
    c.must("reshard", "--shards", str(shards), "--hosts", c.hosts_file, *flags)
    c.shrink()
    c.spread()
    for name in names:
        c.start(name)
    c.await_ready()


class Model:
    def __init__(self):
        self.lock = threading.Lock()
        self.likes = collections.defaultdict(dict)
        self.follows = {}
        self.posts, self.deleted = collections.defaultdict(list), set()

    def add(self, events):
        with self.lock:
            for e in events:
                t = e["type"]
                state = (e["time"], e["id"], t.startswith("un"))
                if t in ("like", "unlike"):
                    d = self.likes[e["post"]["author"], e["post"]["id"]]
                    d[e["actor"]] = max(d.get(e["actor"], state), state)
                elif t in ("follow", "unfollow"):
                    k = e["actor"], e["user"]
                    self.follows[k] = max(self.follows.get(k, state), state)
                elif t == "delete":
                    self.deleted.add((e["actor"], e["post"]["id"]))
                elif t != "edit":
                    self.posts[e["actor"], e["id"]].append(e)

    def likers(self, post):
        return sorted(((s[0], u) for u, s in self.likes[post].items() if not s[2]), reverse=True)

    def followers(self, user):
        return sorted(((s[0], a) for (a, b), s in self.follows.items() if b == user and not s[2]), reverse=True)

    def following(self, user):
        return sorted(((s[0], b) for (a, b), s in self.follows.items() if a == user and not s[2]), reverse=True)

    def shown(self, c, gateway):
        out = []
        for k, rivals in self.posts.items():
            if k in self.deleted:
                continue
            if any(r != rivals[0] for r in rivals):
                status, got, _ = c.get(gateway, "/v1/users/%d/posts/%d" % k)
                if status == 200:
                    out.append(dict(actor=k[0], type=got["type"], restaurant=int(got["restaurant"]), rating=got.get("rating", 0)))
            else:
                out.append(rivals[0])
        return out

    def differences(self, c, gateway, users, restaurants):
        wrong, draw = [], random.Random()
        for post in draw.sample(list(self.likes), min(60, len(self.likes))):
            got = listed(c, gateway, "/v1/users/%d/posts/%d/likers" % post, draw.choice([7, 50, 200]))
            if got != self.likers(post):
                wrong.append(("likers", post, got, self.likers(post)))
        for u in users:
            for name, want in ("followers", self.followers(u)), ("following", self.following(u)):
                got = listed(c, gateway, "/v1/users/%d/%s" % (u, name), draw.choice([7, 50, 200]))
                if got != want:
                    wrong.append((name, u, got, want))
        shown = self.shown(c, gateway)
        kinds = lambda some: {k + "s": sum(p["type"] == k for p in some) for k in ("review", "photo", "checkin")}
        want = {
            "users": {
                str(u): dict(kinds([p for p in shown if p["actor"] == u]), followers=len(self.followers(u)), following=len(self.following(u))) for u in users
            },
            "restaurants": {
                str(r): dict(kinds([p for p in shown if p["restaurant"] == r]), stars=sum(p.get("rating", 0) for p in shown if p["restaurant"] == r))
                for r in restaurants
            },
        }
        status, got, _ = c.get(gateway, "/v1/totals?users=%s&restaurants=%s" % (",".join(map(str, users)), ",".join(map(str, restaurants))))
        if status != 200:
            wrong.append(("totals", status, got))
        elif got != want:
            wrong += [("totals", k, s, got[k][s], want[k][s]) for k in want for s in want[k] if got[k][s] != want[k][s]]
        return wrong


USERS = [0, 1, 2, MAX, MAX - 1, 2**62, 2**32, 2**53 + 1] + list(range(10, 42))
RESTAURANTS = [0, 1, 2, MAX, 2**62, 7]
POSTS = [(a, p) for a in USERS[:8] for p in (0, 1, MAX)]


class Load:
    """Each thread owns some users, so it knows all that a viewer has written."""

    def __init__(self, c, gateways, threads=4, rest=0.02):
        self.c, self.model, self.gateways, self.rest = c, Model(), gateways, rest
        self.wrong, self.seen, self.over, self.hold = [], collections.Counter(), False, False
        self.errors = collections.deque(maxlen=4)
        self.idle, self.end = set(), time.time() + 1500
        first = [{"id": p, "actor": a, "time": T0, "type": "review", "restaurant": 7, "rating": 3, "text": "x"} for a, p in POSTS]
        c.save(first, gateways[0])
        self.model.add(first)
        time.sleep(3)
        self.threads = [threading.Thread(target=self.run, args=(i, USERS[i::threads], gateways[i % len(gateways)]), daemon=True) for i in range(threads)]
        for t in self.threads:
            t.start()

    def event(self, draw, u, ahead):
        e = {"id": draw.randrange(2, MAX), "actor": u, "time": T0 + int(time.time() - self.end + 1500) // 3 + draw.choice([0, 0, 0, 1, -1, -(10**11)])}
        x = draw.random()
        if x < 0.4:
            return dict(e, type=draw.choice(["like", "like", "unlike"]), post=dict(zip(("author", "id"), draw.choice(POSTS))))
        if x < 0.8:
            return dict(e, type=draw.choice(["follow", "unfollow"]), user=draw.choice([v for v in USERS if v != u]))
        if x < 0.9:
            if ahead["unsent"] and draw.random() < 0.3:
                e["id"] = ahead["unsent"].pop()
            ahead["sent"].append(e["id"])
            e["restaurant"] = draw.choice(RESTAURANTS)
            return draw.choice(
                [
                    dict(e, type="review", rating=draw.randint(1, 5), text="some longer text"),
                    dict(e, type="photo", url="http://a/bcdefgh"),
                    dict(e, type="checkin"),
                ]
            )
        if x < 0.92 or not ahead["sent"]:
            ahead["unsent"].append(draw.randrange(2, MAX))
            return dict(e, type="delete", post={"author": u, "id": ahead["unsent"][-1]})
        post = {"author": u, "id": draw.choice(ahead["sent"][-draw.choice([2, 1000]) :])}
        return dict(e, type="delete", post=post) if x < 0.98 else dict(e, type="edit", post=post, text="an edited longer text")

    def run(self, number, users, gateway):
        draw, c, m = random.Random(), self.c, self.model
        ahead = {u: {"sent": [], "unsent": []} for u in users}
        others = [g for g in self.gateways if g[0] != gateway[0]]
        while not self.over and time.time() < self.end:
            time.sleep(self.rest)
            if self.hold:
                self.idle.add(number)
                continue
            u = draw.choice(users)
            events = [self.event(draw, u, ahead[u]) for _ in range(draw.choice([1, 2, 5, 20]))]
            twin = None
            if others and draw.random() < 0.2:
                twin = threading.Thread(target=c.call, args=(others[0], "POST", "/v1/events", events))
                twin.start()
            try:
                c.save(events, gateway, 200)
            except SetUp as e:
                self.wrong.append(("save", str(e)))
                return
            m.add(events)
            self.check(draw, u, gateway)
            if twin:
                twin.join()

    def check(self, draw, u, gateway):
        m = self.model
        for kind in draw.sample(range(5), 2):
            post, other = draw.choice(POSTS), draw.choice(USERS)
            path = [
                "/v1/users/%d/following?limit=200" % u,
                "/v1/totals?users=%d&viewer=%d" % (u, u),
                "/v1/posts?include=likes&viewer=%d&ids=%s" % (u, ",".join("%d:%d" % p for p in POSTS)),
                "/v1/users/%d/posts/%d/likers?limit=200&viewer=%d" % (*post, u),
                "/v1/users/%d/followers?limit=200&viewer=%d" % (other, u),
            ][kind]
            status, got, _ = self.c.get(gateway, path)
            self.seen[status] += 1
            if status != 200:
                self.errors.append((time.strftime("%T"), gateway, status, str(got.get("detail") if isinstance(got, dict) else got)[:200]))
                continue
            with m.lock:
                if kind == 0:
                    got, want = [(i["time"], int(i["user"])) for i in got["items"]], m.following(u)
                elif kind == 1:
                    mine = [r[0] for k, r in m.posts.items() if k[0] == u and k not in m.deleted]
                    got = got["users"][str(u)]
                    want = dict(
                        {k + "s": sum(p["type"] == k for p in mine) for k in ("review", "photo", "checkin")},
                        following=len(m.following(u)),
                        followers=got["followers"],
                    )
                elif kind == 2:
                    got, want = [got["posts"]["%d:%d" % p]["liked"] for p in POSTS], [not m.likes[p].get(u, (0, 0, True))[2] for p in POSTS]
                else:
                    got = [i["time"] for i in got["items"] if int(i["user"]) == u]
                    want = [t for t, v in (m.likers(post) if kind == 3 else m.followers(other)) if v == u]
            if got != want:
                self.wrong.append((time.strftime("%T"), gateway, path[:80], got, want))

    def audit(self, name, gateways=None, seconds=20):
        self.idle.clear()
        self.hold = True
        until(lambda: len(self.idle) == len(self.threads), 60)
        found = []

        def is_right():
            found[:] = [(g, d) for g in gateways or self.gateways for d in self.model.differences(self.c, g, USERS, RESTAURANTS)]
            return not found

        time.sleep(0.7)
        until(is_right, seconds)
        say(
            name,
            "| reads",
            dict(self.seen),
            "| wrong",
            len(self.wrong),
            str(self.wrong[:2])[:700],
            "| differences",
            len(found),
            str(found[:2])[:700],
            list(self.errors)[-2:],
        )
        self.seen.clear(), self.wrong.clear(), self.errors.clear()
        self.hold = False
        return not found


def like_lines(start, count):
    """Likes by many users of many posts, with ids as a real app has them."""
    return b"".join(
        b'{"id":%d,"actor":%d,"time":%d,"type":"like","post":{"author":%d,"id":%d}}\n' % (i, 1000 + i % 50_021, T0 + i, 1 + i % 499, 1 + i % 401)
        for i in range(start, start + count)
    )


def send_lines(c, gateway, lines):
    conn = c.connect(gateway, 20)
    try:
        conn.request("POST", "/v1/events", lines, {"Authorization": "Bearer " + c.token(), "Content-Type": "application/x-ndjson"})
        answer = conn.getresponse()
        return answer.status, answer.read()
    except OSError as e:
        return 0, repr(e)
    finally:
        conn.close()


def load(c, gateway, start, end, lines=like_lines, threads=3):
    def send(at):
        body = lines(at, min(10_000, end - at))
        if not until(lambda: send_lines(c, gateway, body)[0] == 200, 60):
            raise SetUp("could not load: %s" % (send_lines(c, gateway, body),))

    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        list(pool.map(send, range(start, end, 10_000)))


class OnSmallDisks(Deployed):
    """Each row node has a tmpfs of its own."""

    mounts = ()

    def up(self):
        for name in self.names(role="row"):
            folder = self.node(name)["data_dir"]
            os.makedirs(folder)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", folder], check=True)
            self.mounts += (folder,)
        super().up()

    def free_mib(self):
        return [shutil.disk_usage(folder).free >> 20 for folder in self.mounts]

    def leave_free(self, mib):
        for folder in self.mounts:
            subprocess.run(["mount", "-o", "remount,size=%d" % (shutil.disk_usage(folder).used + (mib << 20)), folder], check=True)

    def __exit__(self, *_):
        for folder in self.mounts:
            subprocess.run(["umount", "-l", folder])
        super().__exit__()


class App(threading.Thread):
    """Posts, and reads its feed, a few times a second. It needs no view."""

    def __init__(self, c, gateway, seconds=600):
        super().__init__(daemon=True)
        self.c, self.gateway, self.end = c, gateway, time.time() + seconds
        self.writes, self.reads, self.why = [], [], collections.Counter()
        self.start()

    def run(self):
        while time.time() < self.end and not self.c.over:
            id = int(time.time() * 1000) % 10**9
            for seen, answer in (
                (self.writes, self.c.call(self.gateway, "POST", "/v1/events", [checkin(900_000 + id % 8, id)])),
                (self.reads, self.c.get(self.gateway, "/v1/restaurants/7/feed?limit=20")),
            ):
                seen.append(answer[0])
                if answer[0] != 200:
                    self.why[str(answer[1].get("detail") if isinstance(answer[1], dict) else answer[1])[:200]] += 1
            time.sleep(0.2)

    def failures(self):
        return sum(status != 200 for status in self.writes + self.reads)

    def __str__(self):
        counts = [n for seen in (self.writes, self.reads) for n in (sum(status != 200 for status in seen), len(seen), seen[-1:])]
        return "%d of %d writes failed (the last gave %s), and %d of %d feed reads (%s)" % tuple(counts) + " %s" % self.why.most_common(3)
