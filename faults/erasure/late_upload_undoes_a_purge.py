"""One upload of a segment stalls inside the S3 service or a proxy before it. The node gives up on it and uploads again. A purge then erases texts
under the same key, and the stalled upload lands after that. The texts are back in the bucket, while the status says `done` and `erasures` says 0.

The stand-in honours If-None-Match and If-Match when an upload lands, as S3 does.
Control: the stalled upload lands before the purge.
"""

import threading
import time

from operator_lib import SetUp, main, say
from public_lib import SECRET, Archived, ListingBucket, ballast, deletes, need, secrets


def body(bin, control):
    bucket, stalled, goes_on, landed = ListingBucket(), [], threading.Event(), threading.Event()

    def on_put(handler, content):
        is_stalled = SECRET.encode() in content and "/e2/" in handler.path and not stalled
        if is_stalled:
            stalled.append(time.time())
            goes_on.wait(150)
        try:
            return bucket.put(handler, content)
        finally:
            if is_stalled:
                landed.set()

    def land():
        goes_on.set()
        need(landed.is_set, 5, "the upload did not land")
        say("the upload had stalled for %d s" % (time.time() - stalled[0]))

    bucket.on_put = on_put
    with Archived(bin, bucket.setting(16)) as c:
        posts = secrets()
        c.save(posts, "e1")
        ballast(c, 16)
        need(lambda: stalled and len(bucket.holders()) == 3, 60, "the posts were not archived")
        if control:
            land()
        c.save(deletes(posts), "e1")
        purge = c.run("purge", "--wait", "--patience", "20")
        if purge.returncode == 0 and bucket.holders():
            raise SetUp("the purge left texts by itself")
        land()
        time.sleep(6)
        state, waiting = c.get("e1", "/v1/admin/purge")[1]["state"], c.get("e1", "/v1/admin/erasures/1")[1]["waiting"]
        left = bucket.holders()
        return not left or state != "done", "purge gave exit %d, the status is %s, %d posts wait, and %d objects have the deleted texts" % (
            purge.returncode,
            state,
            waiting,
            len(left),
        )


main(body)
