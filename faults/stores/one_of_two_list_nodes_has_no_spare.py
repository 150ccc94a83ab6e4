"""`deploy` plans two list nodes and promises spare copies, but only one node may hold the content, and its death fails reads.

Right: with little data, either list node can die and no read fails. Control: the shards are not split.
"""

import collections

from fs import until
from proof_lib import CONTROL, Deployed, main, need, review, say, shards, summary

LISTS = ["east-list-1", "east-list-2"]
AUTHORS = range(1000, 1032)


def answers(c):
    paths = [path % author for author in AUTHORS for path in ("/v1/users/%d/posts", "/v1/users/%d/counters")]
    return collections.Counter(c.get(path)[0] for path in paths)


def body(bin):
    flags = ["--shards", "6", "--partitions", "1"] + ["--content-shards", "0"] * CONTROL
    with Deployed(bin, ["gateway", "list", "list"] + ["log,control,row"] * 3, *flags) as c:
        need(c.file.get("list_copies") == 2, "deploy planned no spare copies")
        c.save([review(author) for author in AUTHORS])
        seen = {}
        for name in LISTS:
            until(lambda: all(len(s["live"]) == 2 for s in shards(c)), 20)
            say(summary(c))
            c.stop(name)
            seen[name] = dict(answers(c))
            c.start(name)
            c.await_nodes()
        return all(list(statuses) == [200] for statuses in seen.values()), "the reads' statuses while each node was dead: %s" % seen


main(body)
