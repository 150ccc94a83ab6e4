"""streams.md: a watcher's answer "ends when a read would get 503". guarantees.md: a list node costs the reads of its own shards.

Forty watchers each watch one user. One of two list nodes dies, and there are no spare copies. The watchers of the other node's users end too,
although their plain reads get 200 throughout.
Right: a watcher whose plain read gets 200 stays open, and gets its next value. With `control` only users of the live node are watched.
"""

import socket
import time

from fs import checkin
from list_nodes_lib import CONTROL, TwoLists, main, need, say


def watch(c, user):
    conn = c.connect("eg")
    conn.request("GET", "/v1/counters?users=%d" % user, headers={"Authorization": "Bearer " + c.token(), "Accept": "text/event-stream"})
    answer = conn.getresponse()
    need(answer.status == 200, "a watcher got %d" % answer.status)
    return answer


def gets_next_value(answer):
    try:
        return any(b'"checkins":1' in line for line in answer)
    except (socket.timeout, OSError):
        return False


def body(bin):
    with TwoLists(bin, copies=1) as c:
        c.save([checkin(1, 1)], "eg")
        holder = {shard["shard"]: shard["holders"][0] for shard in c.shards("east")}
        users = range(100, 140)
        sound = [u for u in users if holder[int(c.get("eg", "/v1/users/%d/posts" % u)[2]["Feedshift-Shard"])] == "l1"]
        need(5 < len(sound) < 35, "the users are not spread")
        watchers = {user: watch(c, user) for user in (sound if CONTROL else users)}
        time.sleep(2)
        c.stop("l2")
        time.sleep(5)
        c.save([checkin(user, 1) for user in users], "eg")
        time.sleep(3)
        need(all(c.get("eg", "/v1/counters?users=%d" % user)[0] == 200 for user in sound), "plain reads of the live node's users fail")
        ended = [user for user in sound if not gets_next_value(watchers[user])]
        say("%d watchers were open" % len(watchers))
        return not ended, "%d of the %d watchers of the live node's users ended" % (len(ended), len(sound))


main(body)
