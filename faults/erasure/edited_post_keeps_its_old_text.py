"""An edit that shortens a post frees nothing in the list store, which keeps the post's original text beside the edit.

With `control` the posts are deleted, which does free their texts.
"""

import time

from fs import T0, Cluster, checkin, launcher, verdict
from stores_lib import is_control, run

POSTS = 400


def fullness(c):
    time.sleep(4)
    return c.get("/v1/admin/migration")[1]["list_store"]["fullness"]


def change(post):
    event = {"id": POSTS + post, "actor": 1, "time": T0 + POSTS, "post": {"author": 1, "id": post}}
    return dict(event, type="delete") if is_control() else dict(event, type="edit", text="short")


def main():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        for at in range(0, POSTS, 50):
            c.save([checkin(1, post, text="x" * 30000) for post in range(at, at + 50)])
        before = fullness(c)
        c.save([change(post) for post in range(POSTS)])
        after = fullness(c)
        verdict(after < before / 2, f"the list store was {before:.1%} full, and is {after:.1%}")


run(main)
