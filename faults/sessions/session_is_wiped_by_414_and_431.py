"""A 414 or 431 answers with an empty session, so an app that sends back the latest one loses its own writes.

The link is cut. An app writes in the east and keeps the session. One of its requests is too long, and it keeps that answer's
session, as docs/api.md says ("Every answer, errors included"). Its next read, in the west, gets 200 without its write.
It should get 503. With `control` the request is refused with 400 instead, for having 501 subjects.
"""

import sys

from fs import Cluster, checkin, launcher, until, verdict

CONTROL = "control" in sys.argv[2:]
SESSION = "Feedshift-Session"
users = lambda n: "/v1/counters?users=" + ",".join(str(10**18 + i) for i in range(n))
REFUSED = [(users(501), {})] if CONTROL else [(users(1700), {}), (users(1), {"Cookie": "x" * 33000})]

try:
    with Cluster(launcher()) as c:
        c.save([checkin(1, 1)])
        assert c.run("local", "partition").returncode == 0
        assert until(lambda: c.get("/v1/users/1/posts", "west-gateway-1")[2].get("Feedshift-Behind"), 30), "not parted"
        status, _, headers = c.post(checkin(42, 2))
        assert status == 200
        saw = []
        for path, more in REFUSED:
            refusal, _, answer = c.get(path, headers=dict(more, **{SESSION: headers[SESSION]}))
            assert 400 <= refusal < 500, refusal
            latest = answer.get(SESSION) or headers[SESSION]
            status, page, _ = c.get("/v1/users/42/posts?viewer=42", "west-gateway-1", headers={SESSION: latest})
            saw.append((status == 200 and not page["entries"], "after %d the read got %d %s" % (refusal, status, page if status == 200 else "")))
except Exception as e:
    print("set-up failed: %r" % e)
    sys.exit(2)
verdict(not any(wrong for wrong, _ in saw), "; ".join(text for _, text in saw))
