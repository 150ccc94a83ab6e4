"""An unfollow and a new follow make the row store erase all three sound copies of a shard. No fault is needed.

The garbage survey adds up a shard's files and leaves out the memory runs between them. If the unfollow is still in
memory while the new follow has gone straight to a file, it meets each of the author's posts twice, and reports
"a feed entry was applied twice" as damage. The copy is deleted and replayed from the log, on every row node at once.

A survey is due only every ten flush periods, so the script first leaves the cluster alone for 8 minutes. It takes 12.
With `control` the same events are sent, but the new follow goes in a small request of its own.
"""

import threading
import time

from fs import T0, Cluster, checkin, launcher, until, verdict
from stores_lib import is_control, load, migrate, run, say, states

AUTHORS = range(1001, 1006)
QUIET_SECONDS = 490


def main():
    with Cluster(launcher(), "--memory-gb", "4.5") as c:
        readers, user = {}, 2000
        while len(readers) < 16:  # one user for each shard
            user += 1
            status, _, headers = c.get("/v1/users/%d/feed" % user)
            if status == 200:
                readers.setdefault(headers["Feedshift-Shard"], user)

        def follows(user, kind, turn):
            return [{"id": turn * 100 + a % 100, "actor": user, "time": T0 + turn, "type": kind, "user": a} for a in AUTHORS]

        c.save([checkin(a, i) for a in AUTHORS for i in range(1, 251)])
        c.save([e for user in readers.values() for e in follows(user, "follow", 1)])
        c.save([checkin(user, 1000 + i) for user in readers.values() for i in range(10)])
        # Some history, so that a replay is not over at once.
        load(
            c,
            2400000,
            lambda i: '{"id":%d,"actor":%d,"time":%d,"type":"like","post":{"author":%d,"id":%d}}' % (i, 5000 + i % 8, T0, 6000 + i % 1000, i // 1000),
        )
        migrate(c, "start")
        if not until(lambda: states(c) == ["moved"], 180):
            raise RuntimeError("the move did not end: %s" % states(c))
        moved = time.time()
        migrate(c, "finish")
        if not until(lambda: states(c) == ["finished"], 60):
            raise RuntimeError("the move did not finish: %s" % states(c))
        say("the east is on the row store; now quiet for %d s" % QUIET_SECONDS)
        time.sleep(moved + QUIET_SECONDS - time.time())

        reads, stop = [], []

        def bystander():
            while not stop:
                for user in readers.values():
                    began = time.time()
                    status, body, _ = c.get("/v1/users/%d/feed?limit=5" % user, "east-gateway-2")
                    reads.append((began, time.time(), status, body))
                time.sleep(0.05)

        thread = threading.Thread(target=bystander, daemon=True)
        thread.start()
        time.sleep(3)
        for user in readers.values():
            # Ten long edits make the step large enough to be written straight to a file.
            edits = [
                {"id": 2000 + i, "actor": user, "time": T0, "type": "edit", "text": "x" * 32000, "post": {"author": user, "id": 1000 + i}} for i in range(10)
            ]
            c.save(follows(user, "unfollow", 2))
            time.sleep(0.6)
            if is_control():
                c.save(follows(user, "follow", 3))
                time.sleep(0.6)
                c.save(edits)
            else:
                c.save(follows(user, "follow", 3) + edits)
        time.sleep(20)
        stop.append(1)
        thread.join()

        erased = [line for node in c.names("east", "row") for line in c.log(node).splitlines() if "will be replayed from the log" in line]
        failed = [read for read in reads if read[2] != 200]
        for line in erased[:3]:
            print(line)
        if failed:
            print("a failed read:", failed[0][2:])
        verdict(
            not erased,
            "%d of 48 sound row copies were erased; %d of %d reads failed%s; the slowest took %.1f s"
            % (len(erased), len(failed), len(reads), ", over %.1f s" % (failed[-1][1] - failed[0][0]) if failed else "", max(r[1] - r[0] for r in reads)),
        )


run(main)
