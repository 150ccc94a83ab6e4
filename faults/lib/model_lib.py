"""The answer that each read must give for a set of saved events. It shares no code with the product."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Any

Json = Any
Event = dict[str, Any]
Post = tuple[int, int]
Place = tuple[int, ...]

POST_TYPES = ("review", "photo", "checkin")
POST_COUNTERS = ("likes", "unlikes")
PLACE_COUNTERS = ("reviews", "photos", "checkins")
USER_COUNTERS = (*PLACE_COUNTERS, *POST_COUNTERS, "edits", "deletes", "follows", "unfollows", "followed", "unfollowed")
FEEDS = ("home", "posts", "restaurant")
LISTS = ("likers", "followers", "following")
PATHS = {
    "home": "/v1/users/%d/feed",
    "posts": "/v1/users/%d/posts",
    "restaurant": "/v1/restaurants/%d/feed",
    "post": "/v1/users/%d/posts/%d",
    "rating": "/v1/restaurants/%d/rating",
    "follows": "/v1/users/%d/follows/%d",
    "counters": "/v1/counters",
    "likers": "/v1/users/%d/posts/%d/likers",
    "followers": "/v1/users/%d/followers",
    "following": "/v1/users/%d/following",
    "totals": "/v1/totals",
    "many": "/v1/posts",
}


@dataclass(frozen=True)
class Query:
    """A read. `ids` fill its path, and `after` is the place in the order that its cursor marks."""

    kind: str
    ids: tuple[int, ...] = ()
    users: tuple[int, ...] = ()
    restaurants: tuple[int, ...] = ()
    posts: tuple[Post, ...] = ()
    viewer: int | None = None
    with_likes: bool = False
    limit: int = 50
    cursor: str | None = None
    after: Place | None = None

    def reader(self) -> int | None:
        return self.ids[0] if self.kind in ("home", "follows", "following") else self.viewer

    def url(self) -> str:
        parameters = {
            "users": ",".join(map(str, self.users)),
            "restaurants": ",".join(map(str, self.restaurants)),
            "ids" if self.kind == "many" else "posts": ",".join("%d:%d" % post for post in self.posts),
            "viewer": self.viewer,
            "include": "likes" if self.with_likes else None,
            "limit": self.limit if self.kind in FEEDS + LISTS else None,
            "cursor": self.cursor,
        }
        given = "&".join(f"{name}={value}" for name, value in parameters.items() if value not in (None, ""))
        return PATHS[self.kind] % self.ids + ("?" + given if given else "")


@dataclass(frozen=True)
class Answer:
    """In `body`, `next` only says whether there is a cursor. `last` is the place that it marks."""

    status: int
    body: Json = None
    last: Place | None = None

    def fits(self, status: int, body: Json) -> bool:
        if status == 200 and "next" in body:
            body = dict(body, next=body["next"] is not None)
        return status == self.status and (status != 200 or body == self.body)


def post_of(event: Event) -> Post:
    return (event["post"]["author"], event["post"]["id"]) if "post" in event else (event["actor"], event["id"])


class Model:
    def __init__(self) -> None:
        self.counts: Counter[tuple[str, int | Post, str]] = Counter()
        self.posts: dict[Post, Event] = {}
        self.edits: dict[Post, tuple[int, int, str]] = {}
        self.deleted: set[Post] = set()
        # A switch is the time and id of its deciding event, and whether that turned it off.
        self.follows: dict[tuple[int, int], tuple[int, int, bool]] = {}
        self.likes: dict[Post, dict[int, tuple[int, int, bool]]] = defaultdict(dict)

    def add(self, event: Event) -> None:
        kind, actor, post = event["type"], event["actor"], post_of(event)
        switch = (event["time"], event["id"], kind.startswith("un"))
        self.counts["user", actor, kind + "s"] += 1
        if kind in POST_TYPES:
            self.counts["restaurant", event["restaurant"], kind + "s"] += 1
            self.posts[post] = max(event, self.posts.get(post, event), key=lambda rival: (rival["time"], rival["restaurant"]))
        elif kind in ("like", "unlike"):
            self.counts["post", post, kind + "s"] += 1
            self.likes[post][actor] = max(switch, self.likes[post].get(actor, switch))
        elif kind == "edit":
            edit = (event["time"], event["id"], event["text"])
            self.edits[post] = max(edit, self.edits.get(post, edit))
        elif kind == "delete":
            self.deleted.add(post)
        else:
            self.counts["user", event["user"], kind + "ed"] += 1
            self.follows[actor, event["user"]] = max(switch, self.follows.get((actor, event["user"]), switch))

    def answer(self, query: Query) -> Answer:
        if query.kind in FEEDS:
            return self.page(query)
        if query.kind in LISTS:
            return self.list_of_users(query)
        if query.kind == "post":
            post = (query.ids[0], query.ids[1])
            entry = self.entry(post, query)
            return Answer(200, entry) if entry else Answer(410 if post in self.posts else 404)
        return Answer(200, getattr(self, "read_" + query.kind)(query))

    def living(self) -> list[Event]:
        return [event for post, event in self.posts.items() if post not in self.deleted]

    def pairs(self) -> dict[tuple[int, int], int]:
        return {pair: time for pair, (time, _, is_off) in self.follows.items() if not is_off}

    def likers(self, post: Post) -> dict[int, int]:
        return {user: time for user, (time, _, is_off) in self.likes[post].items() if not is_off}

    def counters(self, kind: str, subject: int | Post, names: tuple[str, ...]) -> Json:
        return {name: self.counts[kind, subject, name] for name in names}

    def entry(self, post: Post, query: Query) -> Json:
        if post not in self.posts or post in self.deleted:
            return None
        event = self.posts[post]
        entry = {name: event[name] for name in ("time", "type", "rating", "text", "url") if name in event}
        entry.update(id=str(event["id"]), author=str(event["actor"]), restaurant=str(event["restaurant"]))
        if post in self.edits:
            entry["text"] = self.edits[post][2]
        entry["counters"] = {
            "post": self.counters("post", post, POST_COUNTERS),
            "author": self.counters("user", event["actor"], PLACE_COUNTERS),
            "restaurant": self.counters("restaurant", event["restaurant"], PLACE_COUNTERS),
        }
        if query.with_likes:
            entry["likers"] = len(self.likers(post))
            if query.reader() is not None:
                entry["liked"] = query.reader() in self.likers(post)
        return entry

    def page(self, query: Query) -> Answer:
        owner = query.ids[0]
        sources = {owner} | {user for follower, user in self.pairs() if follower == owner and query.kind == "home"}
        field = "restaurant" if query.kind == "restaurant" else "actor"
        shown, has_more = window([(post["time"], post["id"], post["actor"]) for post in self.living() if post[field] in sources], query)
        entries = [self.entry((author, id), query) for _, id, author in shown]
        return Answer(200, {"entries": entries, "next": has_more}, shown[-1] if shown else None)

    def list_of_users(self, query: Query) -> Answer:
        if query.kind == "likers":
            times = self.likers((query.ids[0], query.ids[1]))
        else:
            own = int(query.kind == "followers")
            times = {pair[1 - own]: time for pair, time in self.pairs().items() if pair[own] == query.ids[0]}
        shown, has_more = window([(time, user) for user, time in times.items()], query)
        return Answer(200, {"items": [{"user": str(user), "time": time} for time, user in shown], "next": has_more}, shown[-1] if shown else None)

    def totals(self, field: str, subject: int) -> dict[str, int]:
        return {kind + "s": sum(post[field] == subject and post["type"] == kind for post in self.living()) for kind in POST_TYPES}

    def stars(self, restaurant: int) -> int:
        return sum(post.get("rating", 0) for post in self.living() if post["restaurant"] == restaurant)

    def read_rating(self, query: Query) -> Json:
        return {"reviews": self.totals("restaurant", query.ids[0])["reviews"], "stars": self.stars(query.ids[0])}

    def read_follows(self, query: Query) -> Json:
        return {"follows": query.ids in self.pairs()}

    def read_many(self, query: Query) -> Json:
        return {"posts": {"%d:%d" % post: self.entry(post, query) for post in query.posts}}

    def read_counters(self, query: Query) -> Json:
        return {
            "users": {str(user): self.counters("user", user, USER_COUNTERS) for user in query.users},
            "restaurants": {str(place): self.counters("restaurant", place, PLACE_COUNTERS) for place in query.restaurants},
            "posts": {"%d:%d" % post: self.counters("post", post, POST_COUNTERS) for post in query.posts},
        }

    def read_totals(self, query: Query) -> Json:
        following, followers = Counter(pair[0] for pair in self.pairs()), Counter(pair[1] for pair in self.pairs())
        return {
            "users": {str(user): dict(self.totals("actor", user), followers=followers[user], following=following[user]) for user in query.users},
            "restaurants": {str(place): dict(self.totals("restaurant", place), stars=self.stars(place)) for place in query.restaurants},
        }


def window(places: list[Place], query: Query) -> tuple[list[Place], bool]:
    """Gives the places that a page shows, and whether more follow."""
    rest = sorted((place for place in places if query.after is None or place < query.after), reverse=True)
    return rest[: query.limit], len(rest) > query.limit
