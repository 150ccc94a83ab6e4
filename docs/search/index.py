"""Keeps a full-text index of all posts in SQLite, from Feedshift's stream. See ../streams.md.

Usage: index.py DATABASE follow      indexes every post, and then each change, until it is stopped
       index.py DATABASE find WORDS  prints the posts that have all the words

It reads FEEDSHIFT_URL, and a read token from FEEDSHIFT_TOKEN. Each page's changes and the position after them are saved
in one transaction. So after a crash it goes on where it was, and misses nothing.
"""

import http.client
import json
import os
import sqlite3
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from typing import Any

# One call reads up to 200 posts.
PAGE = 200

TYPES = "review,photo,checkin,edit,delete,hide,unhide"

# Raise it when you change what is indexed. A stored position has passed over the types that were not asked for.
VERSION = 1

SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS progress (one INTEGER PRIMARY KEY, position TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS posts (number INTEGER PRIMARY KEY, post TEXT NOT NULL UNIQUE);
CREATE VIRTUAL TABLE IF NOT EXISTS texts USING fts5(text);
"""


class LostEventsError(Exception):
    """A data center has lost events that the index may hold."""


def get(path: str, session: str = "", **query: object) -> tuple[dict[str, Any], str]:
    """Gives the answer and its session. It tries again until the cluster answers."""
    request = urllib.request.Request(
        f"{os.environ['FEEDSHIFT_URL']}{path}?{urllib.parse.urlencode(query)}",
        headers={"Authorization": f"Bearer {os.environ['FEEDSHIFT_TOKEN']}", "Feedshift-Session": session},
    )
    while True:
        try:
            with urllib.request.urlopen(request, timeout=60) as answer:
                return json.load(answer), answer.headers["Feedshift-Session"]
        except urllib.error.HTTPError as refusal:
            if refusal.code == 409:
                raise LostEventsError from refusal
            if refusal.code not in (429, 502, 503, 504):
                sys.exit(f"{path} was refused with {refusal.code}: {refusal.read().decode()}")
            print(f"{path} got {refusal.code}, and is sent again", file=sys.stderr)
        except (OSError, http.client.HTTPException) as failure:
            print(f"{path} failed, and is sent again: {failure}", file=sys.stderr)
        time.sleep(1)


def post_of(event: dict[str, Any]) -> str:
    return "{author}:{id}".format(**event.get("post", {"author": event["actor"], "id": event["id"]}))


def index_next_page(db: sqlite3.Connection) -> None:
    (position,) = db.execute("SELECT position FROM progress").fetchone() or ("start",)
    page, session = get("/v1/stream", after=position, types=TYPES, limit=PAGE, wait=30)
    # An edit can come before its post, or lose to another edit. Reading each changed post leaves all that to Feedshift.
    changed = {post_of(event) for event in page["events"]}
    entries = get("/v1/posts", session, ids=",".join(changed))[0]["posts"] if changed else {}
    with db:
        for post, entry in entries.items():
            db.execute("INSERT OR IGNORE INTO posts (post) VALUES (?)", (post,))
            (number,) = db.execute("SELECT number FROM posts WHERE post = ?", (post,)).fetchone()
            db.execute("DELETE FROM texts WHERE rowid = ?", (number,))
            if entry and entry["type"] != "comment" and "text" in entry:
                db.execute("INSERT INTO texts (rowid, text) VALUES (?, ?)", (number, entry["text"]))
        db.execute("REPLACE INTO progress VALUES (1, ?)", (page["position"],))


def start_over(db: sqlite3.Connection) -> None:
    db.executescript(f"BEGIN; DELETE FROM texts; DELETE FROM posts; DELETE FROM progress; PRAGMA user_version = {VERSION}; COMMIT;")


def follow(db: sqlite3.Connection) -> None:
    if db.execute("PRAGMA user_version").fetchone() != (VERSION,):
        start_over(db)
    while True:
        try:
            index_next_page(db)
        except LostEventsError:
            print("The cluster has lost events, so the index is built again", file=sys.stderr)
            start_over(db)


def find(db: sqlite3.Connection, words: list[str]) -> None:
    quoted = " ".join('"' + word.replace('"', '""') + '"' for word in words)
    for (post,) in db.execute("SELECT post FROM texts JOIN posts ON number = texts.rowid WHERE texts MATCH ? ORDER BY rank", (quoted,)):
        print(post)


def open_index(path: str) -> sqlite3.Connection:
    db = sqlite3.connect(path)
    db.executescript(SCHEMA)
    return db


match sys.argv[1:]:
    case [database, "follow"]:
        follow(open_index(database))
    case [database, "find", *words] if words:
        find(open_index(database), words)
    case _:
        sys.exit(__doc__)
