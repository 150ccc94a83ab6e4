"""With many partitions, large entries end log nodes with OutOfMemoryError, above all when one returns and copies what it has missed.

Each request is one actor's, so it makes one entry of nearly 1 MB. east-log-3 is down for the second half of them, and then copies
all 32 partitions at once. With `control` there are 8 partitions.
"""

from fs import Cluster, checkin, launcher, ndjson, until, verdict
from move_lib import CONTROL, main, text
from stores_lib import dead

PARTITIONS, REQUESTS, TEXT, AWAY = 8 if CONTROL else 32, 200, text(16000), "east-log-3"


def run():
    with Cluster(launcher(), "--memory-gb", "4.5", "--shards", "4", "--partitions", str(PARTITIONS)) as c:

        def ended():
            return [name for name in dead(c) if "OutOfMemoryError" in c.log(name)]

        saved = 0
        for request in range(REQUESTS):
            if request == REQUESTS // 2:
                c.kill(AWAY)
            body = ndjson(checkin(request, i, text=TEXT) for i in range(60))
            if not until(lambda: ended() or c.post(body, timeout=10)[0] == 200, 30) or ended():
                break
            saved += 60
        returns = not ended() and c.start(AWAY).returncode == 0
        shown = until(lambda: ended() or c.checkins() == saved, 30) and not ended()
        saw = "%d of %d posts were saved; all are shown: %s; %s is back: %s; ended with OutOfMemoryError: %s" % (
            saved,
            60 * REQUESTS,
            bool(shown),
            AWAY,
            returns,
            ended(),
        )
    verdict(saved == 60 * REQUESTS and returns and shown, saw)


main(run)
