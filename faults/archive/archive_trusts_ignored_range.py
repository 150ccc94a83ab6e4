"""A server may answer a ranged GET with 200 and the whole object. The archive takes its first bytes for the range."""

import subprocess
import time

import fs
import s3mock

bucket = s3mock.Bucket()
bucket.on_get = lambda h, body: body is not None and h.reply(200, body)
with fs.Cluster(fs.launcher(), "--memory-gb", "6") as c:
    s3mock.set_archive(c, east=bucket.setting(64))
    s3mock.bulk(c, 70)
    time.sleep(8)
    segments = sum(".log." in key for key in bucket.objects)
    down = s3mock.metric(c, "east-log-1", "feedshift_archive_down")
    assert c.run("nodes", "restart", *c.names("east", "log")).returncode == 0  # empties the caches
    r = c.run("export", stdout=subprocess.DEVNULL)
    bucket.on_get = None
    again = fs.until(lambda: c.run("export", stdout=subprocess.DEVNULL).returncode == 0, 30)
    print("with ranges honoured again, the export", "works" if again else "still fails")
    fs.verdict(
        r.returncode == 0, "%d segments uploaded, archive_down %s; then export exits %d: %s" % (segments, down, r.returncode, r.stderr.strip().splitlines()[-1])
    )
