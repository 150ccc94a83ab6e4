"""The example docs/search/index.py "keeps a full-text index of all posts" and "misses nothing".

Trigger: a post is taken down before the index reaches it, and is put back later. Another is taken down after it was indexed. A comment is edited.
Right: the index finds just the posts that /v1/posts shows.
The control sends no hide, unhide or comment.
"""

import os
import subprocess
import sys

from apps_lib import Dev, folder, running, shipped
from fs import T0, checkin, until
from operator_lib import SetUp, main


def about(id, kind, post, **more):
    return dict(id=id, actor=1, time=T0 + id, type=kind, post={"author": 1, "id": post}, **more)


def body(bin, control):
    with folder() as top, Dev(bin, top) as dev:
        index = [sys.executable, shipped(bin, "docs/search/index.py"), top + "/posts.db"]

        def find(word):
            return set(subprocess.run([*index, "find", word], capture_output=True, text=True).stdout.split())

        def catch_up(id):
            dev.save([checkin(1, id, text="marker%d" % id)])
            if not until(lambda: find("marker%d" % id), 30):
                raise SetUp("the index does not follow")

        dev.save([checkin(1, post, text="dosa") for post in (1, 2, 3)] + ([] if control else [about(10, "hide", 2)]))
        if dev.get("/v1/posts?ids=1:1&viewer=1")[0] != 200:
            raise SetUp("dev does not serve")
        with running([*index, "follow"], env=dict(os.environ, FEEDSHIFT_URL=dev.url, FEEDSHIFT_TOKEN=dev.token)):
            catch_up(20)
            if not control:
                dev.save([about(21, "unhide", 2), about(22, "hide", 3), about(23, "comment", 1, text="idli"), about(24, "edit", 23, text="dosa")])
            catch_up(30)
            catch_up(31)
            found = find("dosa")
        entries = dev.get("/v1/posts?ids=1:1,1:2,1:3,1:23")[1]["posts"]
        shown = {key for key, entry in entries.items() if entry and entry["type"] != "comment"}
        return found == shown, "the cluster shows the posts %s, and the index finds %s" % (sorted(shown), sorted(found))


main(body)
