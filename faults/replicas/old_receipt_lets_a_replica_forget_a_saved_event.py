"""One follower was once restarted cleanly. Later the other follower is cut off and falls behind, an event is acknowledged, the leader's
machine dies before it can say so to the first follower, and that follower's copy of the entry is damaged. Only one replica is damaged, and
the leader's disk has the event. So the side may refuse calls until the leader is back, but must never answer without the event.
The control restarts the follower with SIGKILL, which leaves no receipt."""

import threading
import time

from fs import checkin, until
from operator_lib import SetUp, main, say
from quorum_lib import Rig, long_posts, save_slowly

HOSTS = ["e1 east 1 gateway", "e2 east 1 log,control,row", "e3 east 1 log,control,row", "e4 east 1 log,control,row"]
LEADER, RESTARTED, LAGGING = "e2", "e3", "e4"
TEXT = "the-acknowledged-text"


def committed_on(c, name):
    return c.metric(name, "feedshift_raft_committed_index")['{group="0"}']


def own_post(c):
    status, post, _ = c.get("e1", "/v1/users/1/posts/1?viewer=1")
    return status, post.get("text") if status == 200 else None


def body(bin, control):
    with Rig(bin, HOSTS, "--shards", "2", "--partitions", "1", "--store", "row") as c:
        c.save([checkin(2, 1, 8)], "e1")
        if control:
            c.stop(RESTARTED)
        else:
            c.stop_with_receipt_of(RESTARTED, LAGGING)
        c.start(RESTARTED)
        c.await_ready()
        if not until(lambda: c.leader() == LEADER, 45):
            raise SetUp("another node leads")

        c.cut([LAGGING], ["e1", LEADER, RESTARTED])
        save_slowly(c, "e1", long_posts(50, 700))
        time.sleep(1)

        # A sync of 600 ms gives the time to place the leader's death between the acknowledgement and its news of the commit.
        c.disks(("s", c.folder(RESTARTED) + "/log-0/raft/0", 0, 600))
        committed = committed_on(c, RESTARTED)
        answer = []
        write = threading.Thread(target=lambda: answer.extend(c.post("e1", [checkin(1, 1, text=TEXT)])))
        write.start()
        at = until(lambda: c.place_of(TEXT, RESTARTED), 10, 0.002)
        c.drop((LEADER, RESTARTED))
        write.join()
        c.stop(LEADER)
        c.disks()
        if not at or answer != [200, {"saved": 1, "duplicates": 0}]:
            raise SetUp("the write got %s" % answer)
        if committed_on(c, RESTARTED) != committed:
            raise SetUp("the leader's news of the commit got through")
        say("the write got", answer)

        c.damage(TEXT, RESTARTED)
        # The cut ends. The leader's machine is off, so what its kernel had queued never leaves.
        c.nft("flush chain ip quorum cuts; add rule ip quorum cuts ip saddr %s drop" % c.host(LEADER))

        wrong = []
        if until(lambda: own_post(c)[0] == 404, 25):
            wrong.append("its author's read gets 404, and the counter says %s" % c.count("e1"))
            wrong.append("other content under its identity gets %s %s" % c.post("e1", [checkin(1, 1, text="a rival")]))
        say("without the leader, the post gives", own_post(c))
        c.heal()
        c.start(LEADER)
        is_back = until(lambda: c.monitor(LEADER, "/readyz")[0] == 200 and own_post(c) == (200, TEXT) and c.count("e1") == 1, 45)
        saw = "with the leader back, the post gives %s, the counter %s, and the leader's /readyz %s" % (
            own_post(c),
            c.count("e1"),
            c.monitor(LEADER, "/readyz")[0],
        )
        if wrong or not is_back:
            say("the export %s the acknowledged text" % ("has" if TEXT in c.run("export").stdout else "LACKS"))
            for name in RESTARTED, LEADER:
                say(name, "logged:\n" + "\n".join([line[:250] for line in c.log(name).splitlines() if "log-0" in line][-7:]))
        return bool(is_back and not wrong), "an event got 200; " + "; ".join(wrong + [saw])


main(body)
