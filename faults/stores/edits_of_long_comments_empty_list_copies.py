"""Promise (docs/architecture.md, docs/limits.md): "No single event can be heavy". On a list node "garbage does not count: while it fills the reserve,
the node waits", and a copy is emptied only once live data has passed the room, the overflow and the reserve.

Trigger: the list store is four fifths full, mostly with one spammer's long comments. Four writes of short edits replace their texts with "[removed]".
The list nodes empty copies that serve, and other users' calls fail. There is no fault, no takedown, and no other load.
Control: the long texts are reviews, with the same edits.
"""

import base64
import random
import time
from concurrent.futures import ThreadPoolExecutor

from fs import T0, Cluster, until
from lopsided_lib import Bystanders, dead_nodes, import_events
from operator_lib import SetUp, main

TEXTS, SPAMMERS, TEXT_BYTES = 7000, range(1000, 1001), 30000

# A write of up to about 2,500 edits is a live one, and is not sliced.
WRITES = 4


def author(i):
    return SPAMMERS[i % len(SPAMMERS)]


def long_text(i, is_review):
    event = {"id": i, "actor": author(i), "time": T0 + i, "text": base64.b64encode(random.randbytes(TEXT_BYTES * 3 // 4)).decode()}
    if is_review:
        return dict(event, type="review", restaurant=i % 500, rating=1)
    return dict(event, type="comment", post={"author": 1 + i % 64, "id": 1})


def body(bin, is_control):
    with Cluster(bin, "--list-copies", "1", "--memory-gb", "4.5") as c:
        import_events(c, (long_text(i, is_control) for i in range(TEXTS)), timeout=400)

        def fullness():
            return c.get("/v1/admin/migration")[1]["list_store"]["fullness"]

        def is_edited(i):
            status, entry, _ = c.get("/v1/users/%d/posts/%d" % (author(i), i))
            return status == 200 and entry["text"] == "[removed]"

        with Bystanders(c) as others:
            others.require_calm()
            before = fullness()
            if not 0.7 < before < 0.85:
                raise SetUp("the list store is %.0f%% full" % (100 * before))
            began = time.time()
            edits = [
                {"id": TEXTS + i, "actor": author(i), "time": T0 + TEXTS, "type": "edit", "post": {"author": author(i), "id": i}, "text": "[removed]"}
                for i in range(TEXTS)
            ]
            with ThreadPoolExecutor(WRITES) as pool:
                status = max(pool.map(lambda part: c.post(edits[part::WRITES])[0], range(WRITES)))
            if status not in (200, 429, 503):
                raise SetUp("the edits got %d" % status)
            until(lambda: all(map(is_edited, range(len(SPAMMERS)))), 40)
            time.sleep(5)
            until(lambda: not others.failures(time.time() - 5), 40)
        emptied = {name: c.log(name).count("waits: memory is short") for name in c.names("east", "list") + c.names("west", "list")}
        saw = "%d edits (%d) at %.0f%% full, and %.0f%% afterwards: %s. Copies that lacked memory: %r. Dead nodes: %r" % (
            TEXTS,
            status,
            100 * before,
            100 * fullness(),
            others.summary(began),
            emptied,
            dead_nodes(c),
        )
        # On busy cores a lone call can fail anyway, so the verdict goes by the emptied copies.
        return not any(emptied.values()), saw


main(body)
