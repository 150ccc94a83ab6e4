"""The runbook's cure for a full list store is to delete posts. Deleting a quarter of them first GROWS it, past 82%: list nodes die of OutOfMemoryError, or empty their serving copies."""

import collections
import json
import os
import re
import threading
import time

from memory_lib import T0, Cluster, checkin, follow, launcher, until, verdict


def say(*a):
    print(time.strftime("%H:%M:%S"), *a, flush=True)


def on_post(type, actor, id, author, post, t=None, text=None):
    return '{"id":%d,"actor":%d,"time":%d,"type":"%s","post":{"author":%d,"id":%d}%s}' % (
        id,
        actor,
        T0 + id if t is None else t,
        type,
        author,
        post,
        "" if text is None else ',"text":"%s"' % text,
    )


class Bystander:
    """`with Bystander(c) as b:` a small user in each data center, on the second gateway: ten pages and five check-ins a second."""

    def __init__(self, c, name=None):
        self.c, self.name, self.go, self.rows = c, name, True, []

    def __enter__(self):
        self.t0 = time.time()
        self.threads = [threading.Thread(target=self.loop, args=(dc, kind), daemon=True) for dc in ("east", "west") for kind in ("read", "write")]
        [t.start() for t in self.threads]
        return self

    def loop(self, dc, kind):
        user, g, n = 900000001 if dc == "east" else 900000002, dc + "-gateway-2", 0
        while self.go:
            t, n = time.time(), n + 1
            if kind == "read":
                s, b, _ = self.c.get("/v1/users/%d/feed?limit=20" % user, g)
            else:
                s, b, _ = self.c.post([checkin(user + n % 8 * 2, time.time_ns() // 1000, int(t * 1000), 900000001)], g)
            self.rows.append((dc, kind, t - self.t0, time.time() - t, s, b.get("detail") if isinstance(b, dict) else b))
            time.sleep(0.1 if kind == "read" else 0.2)

    def __exit__(self, *_):
        self.go = False
        [t.join() for t in self.threads]
        self.seconds = time.time() - self.t0
        if self.name:
            say(self.name, "(%.0f s):" % self.seconds, self)

    def failed(self, kind=None):
        return [r for r in self.rows if r[4] != 200 and kind in (None, r[1])]

    def bad_seconds(self, kind=None):
        return len({s for r in self.failed(kind) for s in range(int(r[2]), int(r[2] + r[3]) + 1)})

    def quantile(self, q, dc="east", kind="read"):
        ms = sorted(r[3] * 1000 for r in self.rows if r[:2] == (dc, kind)) or [0]
        return ms[min(len(ms) - 1, int(len(ms) * q))]

    def __str__(self):
        parts = [
            "%s %s %d/%d failed p50/p99/max %.0f/%.0f/%.0f"
            % (
                dc,
                kind,
                sum(r[0] == dc for r in self.failed(kind)),
                sum(r[:2] == (dc, kind) for r in self.rows),
                *(self.quantile(q, dc, kind) for q in (0.5, 0.99, 1)),
            )
            for dc in ("east", "west")
            for kind in ("read", "write")
        ]
        why = collections.Counter("%s %s" % (r[4], re.sub(r"\d+", "N", str(r[5]))[:130]) for r in self.failed()).most_common(3)
        return "; ".join(parts) + (" -- %d bad seconds %s" % (self.bad_seconds(), why) if why else "")


def fullness(c, dc="east"):
    return round(max(c.metric(dc + "-log-%d" % i, "feedshift_control_list_fullness") or 0 for i in (1, 2, 3)), 3)


def details(c, dc="east"):
    return dict(collections.Counter(re.sub(r"\d+", "N", s["detail"])[:150] for s in c.status(dc)["shards"]))


def fill_list(c, to, authors=1000, users=10000, each=15):
    """An ordinary graph: every user follows `each` authors, who post in turn until the list store rests at the given fullness. Gives the next post id."""
    c.save(follow(100000 + u, k + 1, 1 + (u * each + k) % authors) for u in range(users) for k in range(each))
    n = 1000
    while True:
        while (now := fullness(c)) < to:
            is_large = c.node("east-list-1")["heap_mb"] > 1000
            for _ in range(6 if is_large else 3):
                n += 100 * (c.post([checkin(1 + x % authors, x) for x in range(n, n + 100)])[0] == 200)
                time.sleep((0.03 if now < 0.55 else 0.06) / (4 if is_large else 1))
        time.sleep(4)
        if fullness(c) >= to - 0.01:
            return n


def watch(c, seconds, step=0.25):
    """The highest fullness, and what the shards said meanwhile."""
    end, top, said = time.time() + seconds, 0, set()
    while time.time() < end:
        top = max(top, fullness(c), fullness(c, "west"))
        said |= set(details(c)) | set(details(c, "west"))
        time.sleep(step)
    return top, sorted(said - {""})


class Users(Bystander):
    """As Bystander, but it reads the real feeds of fill_list's users, 20 a second."""

    def loop(self, dc, kind):
        if kind == "write":
            return super().loop(dc, kind)
        n = 0
        while self.go:
            t, n = time.time(), n + 1
            s, b, _ = self.c.get("/v1/users/%d/feed?limit=20" % (100000 + n * 7919 % 10000), dc + "-gateway-2")
            self.rows.append((dc, kind, t - self.t0, time.time() - t, s, b.get("detail") if isinstance(b, dict) else b))
            time.sleep(0.05)


def resize(c, suffix, **fields):
    """Restarts the nodes whose names end so, with other fields in the cluster file."""
    names = [n["name"] for n in c.file["nodes"] if re.search(suffix, n["name"])]
    for name in names:
        c.stop(name)
    c.load()
    for name in names:
        c.node(name).update(fields)
    with open(os.path.join(c.dir, "cluster.json"), "w") as f:
        json.dump(c.file, f)
    for name in names:
        c.start(name)
    assert until(lambda: all(c.get("/readyz", dc + "-gateway-1")[0] == 200 for dc in ("east", "west")), 60)


# ---- The test ----

with Cluster(launcher(), "--memory-gb", os.environ.get("GB", "4.5")) as c:
    # The list heap of `--memory-gb 8`. From 512 MiB on, a node uses ZGC, as deployed ones do.
    resize(c, "list-1", heap_mb=int(os.environ.get("LIST_MB", "760")))
    n = fill_list(c, float(os.environ.get("FILL", "0.695")))
    before, count = fullness(c), int((n - 1000) * float(os.environ.get("SHARE", "0.25")))
    say(n - 1000, "posts, each with 150 followers; fullness", before)
    path = os.path.join(c.top, "deletes.ndjson")
    with open(path, "w") as f:
        f.writelines(on_post("delete", 1 + x % 1000, 10**7 + x, 1 + x % 1000, x) + "\n" for x in range(1000, 1000 + count))
    with Users(c, "users during the import of deletes") as u:
        done = []
        t = threading.Thread(target=lambda: done.append(c.run("import", path)))
        t.start()
        top, said = 0, set()
        while t.is_alive():
            more = watch(c, 2)
            top, said = max(top, more[0]), said | set(more[1])
        more = watch(c, 20)
        top, said = max(top, more[0]), said | set(more[1])
    for name in c.dead():
        say(name, c.log(name).strip().splitlines()[-1])
    say("import: exit", done[0].returncode, done[0].stdout.strip(), done[0].stderr.strip()[-200:])
    rebuilt = sum(c.log(dc + "-list-1").count("replaying") - 2 for dc in ("east", "west"))
    stalled = any("no serving copy" in s or "need more than" in s for s in said)
    verdict(
        not stalled and not rebuilt and not u.failed("read") and not c.dead(),
        "%d deletes: fullness %.2f, peak %.2f, 20 s later %.2f and %.2f; serving copies stalled: %s; rebuilds: %d; %d reads failed, the slowest took %.1f s; dead: %s; now: %s"
        % (
            count,
            before,
            top,
            fullness(c),
            fullness(c, "west"),
            stalled,
            rebuilt,
            len(u.failed("read")),
            max(r[3] for r in u.rows if r[1] == "read"),
            c.dead(),
            details(c),
        ),
    )
