"""Moves a running app's posts, likes and follows from Redis to Feedshift. See ../importing.md.

Usage: move.py begin | relay | copy | end

Change KINDS, OTHER_KEYS, FIELDS, OTHER_FIELDS and event to fit your keys, which here are:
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

# The shape of each kind's keys. Its named groups give the ids.
KINDS = {"following": r"following:(?P<user>\d+)", "likes": r"likes:(?P<user>\d+):(?P<post>\d+)", "post": r"post:(?P<user>\d+):(?P<post>\d+)"}

# The keys that hold no rows, such as r"following:\d+:requests" or r"feed:\d+". The copy stops at any other key but a string.
OTHER_KEYS: list[str] = []

# The event's field for each field of a post's hash. Add your own names, such as "caption": "text".
FIELDS = {name: name for name in ("type", "time", "restaurant", "rating", "text", "url")}

# The fields of a post's hash that Feedshift is not to have. A saved post cannot gain one later.
OTHER_FIELDS: list[str] = []

STAGE, CHANGED, OUTBOX, SET_ASIDE = "feedshift:stage", "feedshift:changed", "feedshift:outbox", "feedshift:set-aside"

# A set's member has no time. It gets the earliest that Feedshift takes, so that any real change is later.
EARLIEST_MILLIS = 946_684_800_000

# The app's own ids must be below the first of these.
ORIGINAL_IDS = 2**62
CHANGE_IDS = 2**62 + 2**61


class Refused(Exception):
    """A request is refused for what some of its events hold."""


class NoRedirects(urllib.request.HTTPRedirectHandler):
    """Python would follow a redirect with the token, and without the events."""

    def redirect_request(self, *_: object, **__: object) -> None:
        return None


# Without a timeout, a read from a machine that has lost power would never end.
db = redis.Redis.from_url(os.environ["REDIS_URL"], decode_responses=True, encoding_errors="surrogateescape", socket_timeout=10)
web = urllib.request.build_opener(NoRedirects)


def post_fields(fields: dict[str, str]) -> Event:
    found: Event = {}
    for name, value in fields.items():
        if name in OTHER_FIELDS:
            continue
        if name not in FIELDS:
            raise ValueError(f"the field {name!r} is unknown: add it to FIELDS, or to OTHER_FIELDS if Feedshift is not to have it")
        if FIELDS[name] in found:
            raise ValueError(f"two fields give the post's {FIELDS[name]}")
        found[FIELDS[name]] = int(value) if FIELDS[name] in ("time", "rating") and value.isdecimal() else value
    return found


def kind_of(key: str) -> str | None:
    return next((kind for kind, shape in KINDS.items() if re.fullmatch(shape, key)), None)


def is_other(key: str) -> bool:
    return key in (STAGE, CHANGED, OUTBOX, SET_ASIDE) or any(re.fullmatch(other, key) for other in OTHER_KEYS)


def event(key: str, member: str, verb: str, fields: dict[str, str], id: int, millis: int) -> Event:
    """The event for one of change.lua's verbs. The fields are those of the row afterwards. It raises ValueError for a row that it does not know."""
    kind = kind_of(key)
    if kind is None or (kind == "post") == (verb in ("add", "remove")):
        raise ValueError(f"{verb} of such a key is unknown: fit KINDS to it if it holds rows, or else OTHER_KEYS")
    found = re.fullmatch(KINDS[kind], key)
    ids = found.groupdict() if found else {}
    if not ids.get("user") or (kind != "following" and not ids.get("post")):
        raise ValueError(f"the shape of {kind} in KINDS must name its ids, as in (?P<user>...) and (?P<post>...)")
    user = ids["user"]
    stamp = {"id": str(id), "time": millis}
    if kind == "following":
        return {**stamp, "type": "follow" if verb == "add" else "unfollow", "actor": user, "user": member}
    post = {"author": user, "id": ids["post"]}
    if kind == "likes":
        return {**stamp, "type": "like" if verb == "add" else "unlike", "actor": member, "post": post}
    if verb == "create":
        return {"id": ids["post"], "actor": user, **post_fields(fields)}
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

    if is_other(entry["key"]):
        return
    millis, sequence = map(int, entry_id.split("-"))
    if entry["original"]:
        yield original(entry["key"], entry["member"], fields(entry["original"]))
    yield event(entry["key"], entry["member"], entry["verb"], fields(entry["after"]), CHANGE_IDS + (millis << 19) + sequence, millis)


def rows() -> Iterator[tuple[str, str, dict[str, str]]]:
    """Every key is looked at, since rows under a name that KINDS lacks would be left behind."""
    process = db.info("server")["run_id"]
    has_rows, strings = False, 0
    unknown: dict[str, str] = {}
    for key in scan(process, "SCAN"):
        if is_other(key):
            continue
        kind = kind_of(key)
        has_rows |= kind is not None
        if kind == "post":
            yield key, "", db.hgetall(key)
        elif kind:
            for member in scan(process, "SSCAN", key):
                yield key, member, {}
        elif key.split(":")[0] not in KINDS and db.type(key) in ("string", "none"):
            strings += 1
        elif len(unknown) < 20:
            unknown[re.sub(r"\d+", "", key)] = key
    if unknown:
        sys.exit(f"keys such as {', '.join(map(repr, unknown.values()))} have an unknown shape: fit KINDS to those that hold rows, and OTHER_KEYS to the rest")
    if strings and not has_rows:
        sys.exit(f"none of the {strings} keys is one of KINDS: fit that to your keys")
    if strings:
        print(f"passed over {strings} keys of plain strings, which are not in OTHER_KEYS", file=sys.stderr)


def scan(process: str, *command: str) -> Iterator[str]:
    """A cursor is good only in the Redis process that gave it, and the client connects to another without a word."""
    cursor = None
    while cursor != 0:
        server, (cursor, found) = db.pipeline().info("server").execute_command(*command, cursor or 0, "COUNT", 1000).execute()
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
                try:
                    print(json.dumps(original(*row)))
                except ValueError as fault:
                    sys.exit(f"{row[0]!r}: {fault}")


def require_copying() -> None:
    if db.get(STAGE) != "copying":
        sys.exit("copy works only between begin and end, while changes are marked")


def relay() -> None:
    """Sends the recorded changes, and deletes each only once it is saved or set aside. A start tries those set aside again."""
    for entry_id, kept in db.hscan_iter(SET_ASIDE):
        if not send([(entry_id, json.loads(kept)["change"])]):
            db.hdel(SET_ASIDE, entry_id)
    while True:
        for _, entries in db.xread({OUTBOX: "0"}, count=100, block=1000):
            send(entries)
            db.xdel(OUTBOX, *(entry_id for entry_id, _ in entries))


def send(entries: list[tuple[str, dict[str, str]]]) -> bool:
    """Saves the changes, and says whether any was set aside. One that can never be saved must not hold up the others."""
    events: list[tuple[str, Event]] = []
    refused: dict[str, str] = {}
    for entry_id, entry in entries:
        try:
            for each in recorded(entry_id, entry):
                events.append((entry_id, each))
        except ValueError as fault:
            refused[entry_id] = str(fault)
    refused |= save(events)
    for entry_id, entry in entries:
        if entry_id in refused:
            db.hset(SET_ASIDE, entry_id, json.dumps({"change": entry, "reason": refused[entry_id]}))
            print(f"set {entry['verb']} of {entry['key']!r} aside as {entry_id} in {SET_ASIDE}: {refused[entry_id]}", file=sys.stderr)
    return bool(refused)


def save(events: list[tuple[str, Event]]) -> dict[str, str]:
    """Saves all valid events, and gives the reason for each other one's entry. A refused request is halved until its culprits are alone."""
    while events:
        try:
            if is_saved([each for _, each in events]):
                break
        except Refused as refusal:
            half = len(events) // 2
            return save(events[:half]) | save(events[half:]) if half else {events[0][0]: str(refusal)}
        time.sleep(1)
    return {}


def is_saved(events: list[Event]) -> bool:
    body = json.dumps(events).encode()
    headers = {"Authorization": "Bearer " + os.environ["TOKEN"], "Content-Type": "application/json"}
    try:
        with web.open(urllib.request.Request(os.environ["URL"] + "/v1/events", body, headers), timeout=30) as answer:
            if confirmed(answer.read()) == len(events):
                return True
        print("trying again after an answer that is not Feedshift's receipt", file=sys.stderr)
    except urllib.error.HTTPError as refusal:
        said = refusal.read().decode(errors="replace")
        if refusal.code == 413 or (refusal.code in (400, 409) and re.search('"(position|conflicts)"', said)):
            raise Refused(said) from refusal
        if refusal.code not in (408, 429) and 400 <= refusal.code < 500:
            sys.exit(f"Feedshift refused the request itself, so all changes stay in {OUTBOX}: {said}")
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
    if waiting := db.hlen(SET_ASIDE):
        sys.exit(f"{waiting} changes are set aside: read them with HGETALL {SET_ASIDE}, and mend this script and restart the relay, or drop them with HDEL")
    db.set(STAGE, "copied", xx=True)
    db.unlink(CHANGED)


STEPS = {step.__name__: step for step in (begin, relay, copy, end)}
if len(sys.argv) != 2 or sys.argv[1] not in STEPS:
    sys.exit(__doc__)
STEPS[sys.argv[1]]()
