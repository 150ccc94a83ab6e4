"""A bucket takes the probe, but its key lacks ListBucket. Nodes then archive nothing, so feedshift_archive_down must be 1."""

import fs
import s3mock

bucket = s3mock.Bucket()
bucket.on_get = lambda h, _: "list-type" in h.path and h.refuse(403, "AccessDenied", "Access Denied")
with fs.Cluster(fs.launcher(), "--memory-gb", "6") as c:
    s3mock.set_archive(c, east=bucket.setting(16))
    s3mock.bulk(c, 40)
    uploads = lambda: sum(call[0] == "PUT" and call[2] > 256 << 10 for call in bucket.calls)
    down = lambda: s3mock.metric(c, "east-log-1", "feedshift_archive_down")
    fs.verdict(fs.until(lambda: uploads() > 0 or down() == 1, 70, 2), "%d files were uploaded, and archive_down is %s" % (uploads(), down()))
