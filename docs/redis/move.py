"""Moves a running app's posts, likes and follows from Redis to Feedshift. See ../importing.md.

Usage: move.py begin | relay | copy | end

Change KINDS, OTHER_KEYS, post_fields and event to fit your keys, which here are:
  following:USER    a set of users
  likes:AUTHOR:ID   a set of users
  post:AUTHOR:ID    a hash of type, time, restaurant, and perhaps rating, text and url
"""

import hashlib
import http.client
import itertools
import json
import os
import re
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator

import redis

Event = dict[str, object]

KINDS = {"following": r"following:\d+", "likes": r"likes:\d+:\d+", "post": r"post:\d+:\d+"}

# The keys that begin like those but hold no rows, such as r"following:\d+:requests".
OTHER_KEYS: list[str] = []

STAGE, CHANGED, OUTBOX = "feedshift:stage", "feedshift:changed", "feedshift:outbox"

# A set's member has no time. It gets the earliest that Feedshift takes, so that any real change is later.
EARLIEST_MILLIS = 946_684_800_000

# The app's own ids must be below the first of these.
ORIGINAL_IDS = 2**62
CHANGE_IDS = 2**62 + 2**61


class NoRedirects(urllib.request.HTTPRedirectHandler):
    """Python would follow a redirect with the token, and without the events."""

    def redirect_request(self, *_: object, **__: object) -> None:
        return None


# Without a timeout, a read from a machine that has lost power would never end.
db = redis.Redis.from_url(os.environ["REDIS_URL"], decode_responses=True, socket_timeout=10)
web = urllib.request.build_opener(NoRedirects)


def post_fields(fields: dict[str, str]) -> Event:
    known = ("type", "time", "restaurant", "rating", "text", "url")
    return {name: int(value) if name in ("time", "rating") else value for name, value in fields.items() if name in known}


def event(key: str, member: str, verb: str, fields: dict[str, str], id: int, millis: int) -> Event:
    """The event for one of change.lua's verbs. The fields are those of the row afterwards."""
    kind, user, *rest = key.split(":")
    stamp = {"id": str(id), "time": millis}
    if kind == "following":
        return {**stamp, "type": "follow" if verb == "add" else "unfollow", "actor": user, "user": member}
    post = {"author": user, "id": rest[0]}
    if kind == "likes":
        return {**stamp, "type": "like" if verb == "add" else "unlike", "actor": member, "post": post}
    if verb == "create":
        return {"id": rest[0], "actor": user, **post_fields(fields)}
    text = {"text": fields["text"]} if verb == "edit" else {}
    return {**stamp, "type": verb, "actor": user, "post": post, **text}


def original(key: str, member: str, fields: dict[str, str]) -> Event:
    """The event for a row from before the move. It is the same whoever sends it, and however often."""
    digest = hashlib.sha256(f"{key} {member}".encode()).digest()
    id = ORIGINAL_IDS + int.from_bytes(digest[:8], "big") % 2**61
    return event(key, member, "add" if member else "create", fields, id, EARLIEST_MILLIS)


def recorded(entry_id: str, entry: dict[str, str]) -> Iterator[Event]:
    """An entry's id rises with each change even if the clock goes back, so (time, id) keeps their order."""

    def fields(row: str) -> dict[str, str]:
        words = json.loads(row or "[]")
        return dict(zip(words[::2], words[1::2], strict=True))

    millis, sequence = map(int, entry_id.split("-"))
    if entry["original"]:
        yield original(entry["key"], entry["member"], fields(entry["original"]))
    yield event(entry["key"], entry["member"], entry["verb"], fields(entry["after"]), CHANGE_IDS + (millis << 19) + sequence, millis)


def rows() -> Iterator[tuple[str, str, dict[str, str]]]:
    process = db.info("server")["run_id"]
    for kind, shape in KINDS.items():
        for key in scan(process, "SCAN", match=kind + ":*"):
            if any(re.fullmatch(other, key) for other in OTHER_KEYS):
                continue
            if not re.fullmatch(shape, key):
                sys.exit(f"the key {key!r} has an unknown shape: fit KINDS to it if it holds rows, or else OTHER_KEYS")
            if kind == "post":
                yield key, "", db.hgetall(key)
            else:
                for member in scan(process, "SSCAN", key):
                    yield key, member, {}


def scan(process: str, *command: str, match: str = "*") -> Iterator[str]:
    """A cursor is good only in the Redis process that gave it, and the client connects to another without a word."""
    cursor = None
    while cursor != 0:
        server, (cursor, found) = db.pipeline().info("server").execute_command(*command, cursor or 0, "MATCH", match, "COUNT", 1000).execute()
        if server["run_id"] != process:
            sys.exit("Redis has restarted or changed its primary, so this copy may lack rows: run it again")
        yield from found


def copy() -> None:
    """Prints the rows that have not changed. One that is unmarked after it was read was read as it began."""
    require_copying()
    unread = rows()
    while page := list(itertools.islice(unread, 1000)):
        marks = db.smismember(CHANGED, [f"{key} {member}" for key, member, _ in page])
        require_copying()
        for row, is_changed in zip(page, marks, strict=True):
            if not is_changed:
                print(json.dumps(original(*row)))


def require_copying() -> None:
    if db.get(STAGE) != "copying":
        sys.exit("copy works only between begin and end, while changes are marked")


def relay() -> None:
    """Sends the recorded changes, and deletes each only once it is saved."""
    while True:
        for _, entries in db.xread({OUTBOX: "0"}, count=100, block=1000):
            if is_saved([each for entry in entries for each in recorded(*entry)]):
                db.xdel(OUTBOX, *(entry_id for entry_id, _ in entries))
            else:
                time.sleep(1)


def is_saved(events: list[Event]) -> bool:
    body = json.dumps(events, ensure_ascii=False).encode()
    headers = {"Authorization": "Bearer " + os.environ["TOKEN"], "Content-Type": "application/json"}
    try:
        with web.open(urllib.request.Request(os.environ["URL"] + "/v1/events", body, headers), timeout=30) as answer:
            if confirmed(answer.read()) == len(events):
                return True
        print("trying again after an answer that is not Feedshift's receipt", file=sys.stderr)
    except urllib.error.HTTPError as refusal:
        if refusal.code == 413 and len(events) > 1:
            return is_saved(events[: len(events) // 2]) and is_saved(events[len(events) // 2 :])
        if refusal.code not in (408, 429) and 400 <= refusal.code < 500:
            sys.exit(f"Feedshift refused the oldest changes in {OUTBOX}, which stay there: {refusal.read().decode()}")
        print(f"trying again after status {refusal.code}", file=sys.stderr)
    except (OSError, http.client.HTTPException) as trouble:
        print(f"trying again after {trouble}", file=sys.stderr)
    return False


def confirmed(body: bytes) -> int:
    """How many events an answer says are saved. A proxy's own page may have status 200 too."""
    try:
        receipt = json.loads(body)
        return int(receipt["saved"] + receipt["duplicates"])
    except (ValueError, KeyError, TypeError):
        return 0


def begin() -> None:
    db.set(STAGE, "copying", nx=True)


def end() -> None:
    db.set(STAGE, "copied", xx=True)
    db.unlink(CHANGED)


STEPS = {step.__name__: step for step in (begin, relay, copy, end)}
if len(sys.argv) != 2 or sys.argv[1] not in STEPS:
    sys.exit(__doc__)
STEPS[sys.argv[1]]()
