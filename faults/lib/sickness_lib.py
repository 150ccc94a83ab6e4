"""A cluster with one machine for each role, a steady open load that judges itself, and ways to make one node sick.

The scripts must run in a network namespace of their own, and need nft and a C compiler.
"""

import asyncio
import collections
import contextlib
import itertools
import json
import random
import re
import signal
import threading
import time
import urllib.parse

from fs import T0, until
from pairs_lib import need
from quorum_lib import Rig

Call = collections.namedtuple("Call", "start took kind gateway status body behind lacks")
USERS = 48
WEST = ["wg west 1 gateway,list"] + ["w%d west 1 log,control,row" % i for i in (1, 2, 3)]


def machines(dc="east", **counts):
    """machines(g=2, c=3) gives two gateways, g1 and g2, and three control nodes."""
    roles = dict(g="gateway", c="control", l="log", r="row", s="list", h="hub", k="log,control", a="log,control,row")
    return ["%s%d %s 1 %s" % (k, i + 1, dc, roles[k]) for k, n in counts.items() for i in range(n)]


class SmallRig(Rig):
    """Small heaps start far sooner on busy cores."""

    def plan(self):
        super().plan()
        self.edit(lambda f: [n.update(heap_mb=180, **{"cache_mb": 32} if "cache_mb" in n else {}) for n in f["nodes"]])


class Gray(Rig):
    def shrink(self):
        self.edit(
            lambda f: [
                n.update(heap_mb=340 if "list" in n["roles"] or len(n["roles"]) > 2 else 220, **{k: 32 for k in ("cache_mb", "hot_set_mb") if k in n})
                for n in f["nodes"]
            ]
        )

    def leads(self, group, dc="east"):
        return need(until(lambda: self.leader(group, self.names(dc, "control" if group < 0 else "log")), 20), "group %d has no leader" % group)

    def fill(self, gateway):
        """Each user follows eight others, and has five posts."""
        self.save(
            [{"id": 10**6 + k, "actor": u, "time": T0, "type": "follow", "user": (u + k) % USERS + 1} for u in range(1, USERS + 1) for k in range(8)]
            + [{"id": 2 * 10**6 + k, "actor": u, "time": T0 + k, "type": "checkin", "restaurant": 999} for u in range(1, USERS + 1) for k in range(5)],
            gateway,
        )

    @contextlib.contextmanager
    def repeating(self, step):
        over = threading.Event()
        thread = threading.Thread(target=lambda: [step(over) for _ in iter(over.is_set, True)], daemon=True)
        thread.start()
        try:
            yield
        finally:
            over.set()
            thread.join()

    def starved(self, name, paused, running):
        """The node stands still for `paused` seconds, runs for `running`, and so on, each give or take a quarter."""

        def step(over):
            self.procs[name].send_signal(signal.SIGSTOP)
            over.wait(paused * random.uniform(0.75, 1.25))
            self.procs[name].send_signal(signal.SIGCONT)
            over.wait(running * random.uniform(0.75, 1.25))

        return self.repeating(step)

    @contextlib.contextmanager
    def bad_links(self, name, others, way="both", loss=100):
        """way: both; in or out (packets); calls_in or calls_out (only connections that are opened that way)."""
        peers, own, port = "{ %s }" % ", ".join(self.host(o) for o in others if o != name), self.host(name), self.node(name)["port"]
        into, out = "ip saddr %s ip daddr %s" % (peers, own), "ip saddr %s ip daddr %s" % (own, peers)
        rules = {
            "both": [into, out],
            "in": [into],
            "out": [out],
            "calls_in": [into + " tcp dport %d" % port, out + " tcp sport %d" % port],
            "calls_out": [out + " tcp dport %d" % port, into + " tcp sport %d" % port],
        }[way]
        self.nft("; ".join("add rule ip quorum cuts %s %s drop" % (r, "numgen random mod 100 < %d" % loss if loss < 100 else "") for r in rules))
        try:
            yield
        finally:
            self.heal()


class Load:
    """Each gateway gets `rate` writes, pages and reads of a counter a second, however earlier calls were answered.

    Each user checks in at a restaurant of their own. `lacks` is the age of the oldest saved check-in that a counter lacked.
    """

    def __init__(self, c, gateways, rate=15, seconds=280):
        self.c, self.calls, self.over, self.token = c, [], False, c.token()
        self.base = random.randrange(10**4, 10**6) * 10**6
        self.ids, self.saved, self.idle = itertools.count(self.base), collections.defaultdict(list), collections.defaultdict(list)
        self.urls = {g: urllib.parse.urlparse(c.node(g)["url"]) for g in gateways}
        self.thread = threading.Thread(target=lambda: asyncio.run(self.run(rate, time.time() + seconds)), daemon=True)
        self.thread.start()

    async def run(self, rate, end):
        tasks, due = set(), time.time()
        for gateway, kind in itertools.cycle(itertools.product(self.urls, ("write", "page", "count"))):
            if self.over or time.time() > end:
                break
            due = max(due + 1 / (3 * rate * len(self.urls)), time.time() - 0.2)
            await asyncio.sleep(due - time.time())
            task = asyncio.create_task(self.one(gateway, kind, random.randint(1, USERS)))
            tasks.add(task)
            task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)

    async def one(self, gateway, kind, user):
        start, body = time.time(), ""
        if kind == "write":
            line, body = (
                "POST /v1/events",
                json.dumps({"id": next(self.ids), "actor": user, "time": int(start * 1000), "type": "checkin", "restaurant": self.base + user}),
            )
        else:
            line = "GET " + ("/v1/users/%d/feed?limit=20&viewer=%d" % (user, user) if kind == "page" else "/v1/restaurants/%d/counters" % (self.base + user))
        try:
            status, head, text = await asyncio.wait_for(self.http(gateway, line, body), 10)
        except (OSError, EOFError, asyncio.TimeoutError) as e:
            status, head, text = 0, "", type(e).__name__
        behind, lacks = "feedshift-behind" in head, 0
        if status == 200 and kind == "write":
            self.saved[user].append(time.time())
        elif status == 200 and kind == "count":
            lacks = max([0] + [start - at for at in self.saved[user][json.loads(text)["checkins"] :][:1]])
        self.calls.append(Call(start, time.time() - start, kind, gateway, status, "" if status == 200 else text, behind, lacks))

    async def http(self, gateway, line, body):
        url, idle = self.urls[gateway], self.idle[gateway]
        while idle and (idle[-1][0].at_eof() or idle[-1][2] < time.time() - 20):
            idle.pop()[1].close()
        reader, writer = idle.pop()[:2] if idle else await asyncio.open_connection(url.hostname, url.port)
        try:
            writer.write(
                (
                    "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%s\r\n%s"
                    % (line, self.token, "Content-Type: application/json\r\nContent-Length: %d\r\n" % len(body) if body else "", body)
                ).encode()
            )
            head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            text = (await reader.readexactly(int(re.search(r"content-length: (\d+)", head)[1]))).decode()
        except BaseException:
            writer.close()
            raise
        writer.close() if "connection: close" in head else idle.append((reader, writer, time.time()))
        return int(head[9:12]), head, text

    def stop(self):
        self.over = True
        self.thread.join(15)

    def between(self, start, end, gateways=None, kinds=None):
        return [c for c in list(self.calls) if start <= c.start < end and (not gateways or c.gateway in gateways) and (not kinds or c.kind in kinds)]

    def await_calm(self, seconds=60, calm=3):
        def is_calm():
            calls = self.between(time.time() - calm, time.time())
            return (
                len({(c.gateway, c.kind) for c in calls if c.start > time.time() - 0.5}) == 3 * len(self.urls)
                and min(c.start for c in calls) < time.time() - calm + 0.3
                and not any(c.status != 200 or c.took > 0.5 or c.behind for c in calls)
            )

        return until(is_calm, seconds)


def is_bad(call):
    """Writes are to resume within 1.5 s, and a read may take 1 s."""
    return call.status != 200 or (call.lacks > 3 and not call.behind) or call.took > (1.5 if call.kind == "write" else 1)


def refusals(calls):
    def words(body):
        with contextlib.suppress(ValueError, KeyError):
            body = json.loads(body)["detail"]
        return re.sub(r"\d+", "N", body)[:110]

    return dict(collections.Counter("%d %s" % (c.status, words(c.body)) for c in calls if c.status != 200).most_common(3))


def summary(calls, began):
    parts = []
    for name, some in ("writes", [c for c in calls if c.kind == "write"]), ("reads", [c for c in calls if c.kind != "write"]):
        times, bad = sorted(c.took for c in some) or [0], [c for c in some if is_bad(c)]
        parts.append(
            "%s p50/p90/max %d/%d/%d ms" % (name, *(1000 * times[int(q * (len(times) - 1))] for q in (0.5, 0.9, 1)))
            + (
                ", %d of %d failed and %d more were slow, from %.0f to %.0f s"
                % (
                    sum(c.status != 200 for c in bad),
                    len(some),
                    sum(c.status == 200 for c in bad),
                    min(c.start for c in bad) - began,
                    max(c.start for c in bad) - began,
                )
                if bad
                else ""
            )
        )
    parts += ["events showed after up to %.1f s" % max([0] + [c.lacks for c in calls])]
    parts += ["%d answers were behind" % n for n in [sum(c.behind for c in calls)] if n]
    return "; ".join(parts + ([str(refusals(calls))] if refusals(calls) else []))
