"""A load whose every answer is checked exactly.

A town is a few users and restaurants that no other town names. One thread writes and reads for it, so
its model always knows the saved events. Many towns share a cluster while faults and moves go on.
"""

import http.client
import json
import random
import threading
import time
import traceback
import urllib.parse
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import TextIO

from model_lib import FEEDS, POST_TYPES, Answer, Event, Json, Model, Post, Query, post_of

T0 = 1767225600000
LARGEST_ID = 2**63 - 1
EVENT_WEIGHTS = {"review": 4, "photo": 2, "checkin": 3, "like": 8, "unlike": 4, "edit": 3, "delete": 2, "follow": 4, "unfollow": 2}
READS_OF_VIEWS = {"likes": ["likers", "many"], "graph": ["followers", "following", "totals"]}
UNANSWERED = (0, 429, 503)


class Wrong(Exception):
    """An answer that breaks a promise."""


class Towns:
    """`gateways` has the URLs of each data center. A read may get 501 while `views_may_lack` is set."""

    def __init__(self, gateways: dict[str, list[str]], token: str, count: int, seed: int, views: tuple[str, ...] = (), record: TextIO | None = None):
        self.gateways, self.token, self.views, self.record = gateways, token, views, record
        self.views_may_lack = False
        self.pause = 0.05
        self.largest_batch = 400
        self.is_quiet = self.is_over = False
        self.tally: Counter[str] = Counter()
        self.wrong: list[str] = []
        self.lock = threading.Lock()
        self.towns = [Town(self, number, seed) for number in range(count)]
        self.threads = [threading.Thread(target=town.live, daemon=True) for town in self.towns]

    def start(self) -> None:
        for thread in self.threads:
            thread.start()

    def stop(self) -> None:
        self.is_over = True
        deadline = time.time() + 90
        for thread in self.threads:
            thread.join(max(0, deadline - time.time()))
            if thread.is_alive():
                raise RuntimeError("a write never got a final answer")

    def read_everything(self) -> None:
        with ThreadPoolExecutor(len(self.towns)) as pool:
            list(pool.map(Town.read_everything, self.towns))

    def check_export(self, lines: list[str]) -> None:
        """A deleted post's texts may be erased, so they are left out on both sides."""
        deleted = {post for town in self.towns for post in town.model.deleted}
        users = {user for town in self.towns for user in town.users}

        def key(event: Event) -> str:
            unknown = ("text", "url", "erased") if post_of(event) in deleted else ()
            return json.dumps({name: value for name, value in event.items() if name not in unknown}, sort_keys=True)

        def with_numbers(fields: Event) -> Event:
            return {name: int(value) if name in ("id", "actor", "author", "user", "restaurant") else value for name, value in fields.items()}

        events = (json.loads(line, object_hook=with_numbers) for line in lines)
        exported = Counter(key(event) for event in events if event.get("actor") in users)
        saved = Counter(key(event) for town in self.towns for event in town.saved)
        if exported != saved:
            self.wrong.append(f"the export lacks {list(saved - exported)[:3]}, and has too many of {list(exported - saved)[:3]}")

    def summary(self) -> str:
        return f"{sum(len(town.saved) for town in self.towns)} events, {dict(sorted(self.tally.items()))}, {len(self.wrong)} wrong {self.wrong[:3]}"


class Town:
    def __init__(self, towns: Towns, number: int, seed: int):
        self.towns, self.random, self.model = towns, random.Random(seed * 1000 + number), Model()
        self.users = [number * 100 + i for i in range(6)] + [LARGEST_ID - number * 100 - i for i in range(2)]
        self.restaurants = [number * 100, number * 100 + 1, LARGEST_ID - number * 100]
        self.sides = list(towns.gateways)
        self.side = self.sides[number % len(self.sides)]
        self.session = ""
        self.saved: list[Event] = []
        self.next_id: Counter[int] = Counter()
        self.posts: list[Post] = []
        self.cursors: list[Query] = []
        self.connections: dict[str, http.client.HTTPConnection] = {}
        self.is_sound = True

    def live(self) -> None:
        steps = [self.batch, self.burst, self.resend, self.conflict, self.race, self.change_side]
        try:
            while not self.towns.is_over:
                if not self.towns.is_quiet:
                    self.random.choices(steps, [4, 8, 1, 1, 2, 1])[0]()
                for _ in range(3):
                    self.check(self.query(), self.side)
                time.sleep(self.towns.pause)
        except Exception as failure:
            self.give_up(failure)

    def give_up(self, failure: Exception) -> None:
        self.is_sound = False
        self.towns.wrong.append(str(failure) if isinstance(failure, Wrong) else traceback.format_exc())
        print(time.strftime("%H:%M:%S"), "WRONG:", self.towns.wrong[-1], flush=True)

    def call(self, side: str, path: str, events: list[Event] | None = None, in_session: bool = True) -> tuple[int, Json]:
        url, began = self.random.choice(self.towns.gateways[side]), time.time()
        connection = self.connections.setdefault(url, http.client.HTTPConnection(urllib.parse.urlparse(url).netloc, timeout=12))
        headers = {"Authorization": "Bearer " + self.towns.token, "Content-Type": "application/json"}
        if in_session and self.session:
            headers["Feedshift-Session"] = self.session
        try:
            connection.request("POST" if events else "GET", path, json.dumps(events).encode() if events else None, headers)
            reply = connection.getresponse()
            status, text = reply.status, reply.read().decode()
            if in_session:
                self.session = reply.headers["Feedshift-Session"]
        except (OSError, http.client.HTTPException):
            connection.close()
            status, text = 0, "{}"
        with self.towns.lock:
            self.towns.tally[f"{'write' if events else 'read'} {status}"] += 1
            if self.towns.record:
                print(json.dumps([began, time.time(), side, url + path, in_session, events, status, text]), file=self.towns.record)
        if status in UNANSWERED or (status == 501 and self.towns.views_may_lack):
            time.sleep(0.1)
            return 0, {}
        body = json.loads(text)
        body.pop("top", None)
        return status, body

    def send(self, events: list[Event], side: str, in_session: bool = True) -> tuple[Json, bool]:
        """Gives the final answer, and whether it is that of the first attempt."""
        is_first = True
        while True:
            status, body = self.call(side, "/v1/events", events, in_session)
            if status in (200, 409):
                return body, is_first
            if status:
                raise Wrong(f"a valid write got {status} {body}")
            is_first = False

    def save(self, events: list[Event]) -> None:
        body, is_first = self.send(events, self.side)
        if body.get("conflicts") or body["saved"] + (0 if is_first else body["duplicates"]) != len(events):
            raise Wrong(f"{len(events)} new events got {body}")

    def learn(self, event: Event) -> Event:
        self.model.add(event)
        self.saved.append(event)
        if event["type"] in POST_TYPES:
            self.posts.append(post_of(event))
        return event

    def some_post(self, author: int | None = None) -> Post:
        """Mostly a recent post, and at times one that has yet to arrive."""
        known = [post for post in self.posts[-self.random.choice([3, 12, 60, 5000]) :] if author in (None, post[0])]
        if known and self.random.random() < 0.9:
            return self.random.choice(known)
        author = self.random.choice(self.users) if author is None else author
        return author, self.next_id[author] + self.random.randrange(3)

    def text(self) -> str:
        return ('%x é"\n😀' % self.random.getrandbits(64) * 900)[: self.random.choices([1, 8, 9, 40, 700, 19000], [5, 5, 5, 80, 8, 0.3])[0]]

    def event(self, actor: int) -> Event:
        pick = self.random
        kind = pick.choices(list(EVENT_WEIGHTS), list(EVENT_WEIGHTS.values()))[0]
        age = pick.choice([0, 0, 0, 1, pick.randrange(30), pick.randrange(3000)])
        event: Event = {"id": self.next_id[actor], "actor": actor, "time": T0 + (len(self.saved) // 8 - age) * 700, "type": kind}
        self.next_id[actor] += 1
        if kind in POST_TYPES:
            event["restaurant"] = pick.choice(self.restaurants)
        elif kind.endswith("follow"):
            event["user"] = pick.choice([user for user in self.users if user != actor])
        else:
            event["post"] = dict(zip(("author", "id"), self.some_post(None if kind.endswith("like") else actor)))
        if kind in ("review", "edit") or (kind in POST_TYPES and pick.random() < 0.5):
            event["text"] = self.text()
        if kind == "review":
            event["rating"] = pick.randint(1, 5)
        if kind == "photo":
            event["url"] = "https://example.com/%x" % pick.getrandbits(40)
        return event

    def query(self, about: Event | None = None) -> Query:
        """A random read, which mostly shows what the given event changes."""
        pick, about = self.random, about or {}
        if self.cursors and pick.random() < 0.2:
            return self.cursors.pop(pick.randrange(len(self.cursors)))
        actor = about.get("actor", pick.choice(self.users))
        other = about.get("user", pick.choice([user for user in self.users if user != actor]))
        post = post_of(about) if about and "user" not in about else self.some_post()
        place = self.model.posts.get(post, about).get("restaurant", pick.choice(self.restaurants))
        kind = pick.choice([*FEEDS, "home", "post", "rating", "follows", "counters", *(kind for view in self.towns.views for kind in READS_OF_VIEWS[view])])
        return self.query_of(kind, pick.choice([actor, actor, other]), (actor, other), post, place, pick.choice([actor, actor, other, None]))

    def query_of(self, kind: str, user: int, pair: tuple[int, int], post: Post, place: int, viewer: int | None) -> Query:
        ids: dict[str, tuple[int, ...]] = {"restaurant": (place,), "rating": (place,), "post": post, "likers": post, "follows": pair, "followers": pair[1:]}
        is_batch = kind in ("counters", "totals")
        return Query(
            kind,
            () if is_batch or kind == "many" else ids.get(kind, (user,)),
            tuple(self.users) if is_batch else (),
            tuple(self.restaurants) if is_batch else (),
            tuple({post, *(self.some_post() for _ in range(6))}) if kind in ("counters", "many") else (),
            None if kind in ("home", "follows", "following") else viewer,
            kind in (*FEEDS, "post", "many") and "likes" in self.towns.views and self.random.random() < 0.7,
            self.random.choice([1, 2, 5, 20, 50, 200] if kind in FEEDS else [1, 2, 3, 50]),
        )

    def check(self, query: Query, side: str) -> bool:
        """Reads in the session, which must show every saved event. Says whether an answer came."""
        status, body = self.call(side, query.url())
        if status:
            answer = self.model.answer(query)
            if not answer.fits(status, body):
                raise Wrong(f"{side}, in a session: {difference(query, answer, status, body)}")
            if status == 200 and body.get("next"):
                self.cursors = [*self.cursors[-30:], replace(query, cursor=body["next"], after=answer.last)]
        return bool(status)

    def shows_all(self, side: str) -> bool:
        return self.check(Query("rating", (self.restaurants[0],)), side)

    def batch(self) -> None:
        size = self.random.choices([1, 5, 30, self.towns.largest_batch], [5, 10, 5, 1])[0]
        self.save([self.learn(self.event(self.random.choice(self.users))) for _ in range(size)])

    def burst(self) -> None:
        """One actor writes. With no session, that actor must see it all at once, and others an ever longer beginning of it."""
        sides = [side for side in self.sides if (side == self.side or self.random.random() < 0.3) and self.shows_all(side)]
        actor = self.random.choice(self.users)
        events = [self.event(actor) for _ in range(self.random.choice([1, 2, 4, 10]))]
        queries = [self.query(self.random.choice(events)) for _ in range(4)]
        answers = [[self.model.answer(query)] for query in queries]
        for event in events:
            self.learn(event)
            for query, states in zip(queries, answers):
                states.append(self.model.answer(query))
        size = self.random.choice([2, 10])
        for first in range(0, len(events), size):
            self.save(events[first : first + size])
        shown = dict.fromkeys(sides, 0)
        for query, states in list(zip(queries, answers)) * 2 if sides else []:
            side = self.random.choice(sides)
            status, body = self.call(side, query.url(), in_session=False)
            least = len(events) if query.reader() == actor and side == self.side else shown[side]
            fitting = [count for count in range(least, len(states)) if states[count].fits(status, body)]
            if status and not fitting:
                raise Wrong(f"{side}, due {least} of {str(events)[:2000]}: {difference(query, states[least], status, body)}")
            if status and query.reader() != actor:
                shown[side] = fitting[0]

    def resend(self) -> None:
        if self.saved and self.shows_all(self.side):
            events = self.random.choices(self.saved, k=8)
            body, _ = self.send(events, self.side)
            if body != {"saved": 0, "duplicates": len(events)}:
                raise Wrong(f"repeats of {str(events)[:2000]} got {body}")

    def conflict(self) -> None:
        if self.saved and self.shows_all(self.side):
            old = self.random.choice(self.saved)
            event = {"id": old["id"], "actor": old["actor"], "time": old["time"], "type": "checkin", "restaurant": self.restaurants[0], "text": "no"}
            body, _ = self.send([event], self.side)
            if body.get("conflicts") != [0]:
                raise Wrong(f"other content for {old} got {body}")

    def race(self) -> None:
        """Sends one identity to both sides at once, with the same content or with rival ones."""
        if len(self.sides) < 2 or not all(map(self.shows_all, self.sides)):
            return
        first = self.event(self.random.choice(self.users))
        rivals = [first, dict(self.event(first["actor"]), id=first["id"], time=first["time"] + self.random.choice([-1, 1]))]
        if first["type"] in ("like", "unlike"):
            rivals.append(dict(first, type="like" if first["type"] == "unlike" else "unlike"))
        if first["type"] in POST_TYPES:
            rivals.append(dict(first, restaurant=self.random.choice(self.restaurants)))
        events = [first, self.random.choice(rivals)]
        with ThreadPoolExecutor(2) as pool:
            bodies = [body for body, _ in pool.map(lambda event, side: self.send([event], side, in_session=False), events, self.sides)]
        taken = [(event, side) for event, side, body in zip(events, self.sides, bodies) if not body.get("conflicts")]
        if len(taken) < (2 if events[0] == events[1] else 1):
            raise Wrong(f"{events} got {bodies}")
        for index, (event, side) in enumerate(taken):
            if index == 0 or event != taken[0][0]:
                self.learn(event)
            # The repeat brings the event into the session.
            if self.send([event], side)[0] != {"saved": 0, "duplicates": 1}:
                raise Wrong(f"{side} took {event}, but does not know its repeat")

    def change_side(self) -> None:
        side = self.random.choice(self.sides)
        if self.shows_all(side):
            self.side = side

    def read_everything(self) -> None:
        kinds = [*FEEDS, "post", "rating", "follows", "counters", *(kind for view in self.towns.views for kind in READS_OF_VIEWS[view])]
        try:
            for side in self.towns.gateways if self.is_sound else []:
                queries = [
                    self.query_of(kind, user, (self.users[index - 1], user), self.some_post(), self.restaurants[index % 3], None)
                    for kind in kinds
                    for index, user in enumerate(self.users)
                ]
                for query in {(query.kind, query.ids): query for query in queries}.values():
                    self.read_to_the_end(replace(query, limit=200), side)
        except Wrong as failure:
            self.give_up(failure)

    def read_to_the_end(self, first: Query, side: str) -> None:
        self.cursors = [first]
        while self.cursors:
            query, deadline = self.cursors.pop(), time.time() + 60
            while not self.check(query, side):
                if time.time() > deadline:
                    raise Wrong(f"{side} has not answered {query.url()} for a minute")


def difference(query: Query, answer: Answer, status: int, body: Json) -> str:
    def first(due: Json, got: Json, where: str) -> str:
        if isinstance(due, list) and isinstance(got, list):
            due, got = dict(enumerate(due)), dict(enumerate(got))
        if isinstance(due, dict) and isinstance(got, dict):
            for name in [*due, *got]:
                if name != "next" and due.get(name, "nothing") != got.get(name, "nothing"):
                    return first(due.get(name, "nothing"), got.get(name, "nothing"), f"{where}/{name}")
        return f"{where} is {str(got)[:400]}, and should be {str(due)[:400]}"

    return f"{query.url()} gave {status} for {answer.status}: {first(answer.body, body, 'its body')}"
