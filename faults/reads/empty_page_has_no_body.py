"""An empty page is sent as 200 with a Content-Length and no body, if the viewer's newest posts already have 192 KiB of text
waiting for them (edits that arrived before their posts). The client hangs, or takes the next answer for the body.
control: the same events, with edits of 100 bytes."""

import http.client
import json

from clients_lib import CONTROL, main, warm
from fs import T0, checkin, ndjson, until


def body(c):
    warm(c)
    hung, saw = 0, ""
    for user in range(900, 910):
        text = "e" * (100 if CONTROL else 32000)
        c.save([{"id": 100 + i, "actor": user, "time": T0 + 1000, "type": "edit", "post": {"author": user, "id": i}, "text": text} for i in range(7)])
        until(lambda: c.get("/v1/users/%d/counters" % user)[1].get("edits") == 7, 10)
        auth = {"Authorization": "Bearer " + c.file["app_token"]}
        conn = http.client.HTTPConnection(*c.address(), timeout=5)
        conn.request("POST", "/v1/events", ndjson([checkin(user, i) for i in range(7)]), dict(auth, **{"Content-Type": "application/x-ndjson"}))
        conn.getresponse().read()
        conn.request("GET", "/v1/restaurants/555/feed?viewer=%d" % user, headers=auth)
        answer = conn.getresponse()
        try:
            json.loads(answer.read())
        except (OSError, ValueError, http.client.HTTPException):
            hung += 1
            saw = ": %d with Content-Length %s" % (answer.status, answer.headers["Content-Length"])
        conn.close()
    return hung == 0, "%d of 10 empty pages had no body after 5 s%s" % (hung, saw)


main(body)
