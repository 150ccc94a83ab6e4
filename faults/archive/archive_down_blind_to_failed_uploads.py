"""A bucket (or a proxy before it) takes the 16-byte probe but refuses segments. feedshift_archive_down stays 0."""

import fs
import s3mock
from public_lib import ListingBucket

bucket = ListingBucket()
bucket.on_put = lambda h, body: len(body) > 256 << 10 and h.refuse(413, "EntityTooLarge", "over the size limit")
with fs.Cluster(fs.launcher(), "--memory-gb", "6") as c:
    s3mock.set_archive(c, east=bucket.setting(16))
    s3mock.bulk(c, 40)
    fs.until(lambda: s3mock.metric(c, "east-log-1", "feedshift_archive_down") == 1, 70, 2)
    down, damage, local = (s3mock.metric(c, "east-log-1", "feedshift_" + m) for m in ("archive_down", "archive_damage_total", "log_local_bytes"))
    refused = sum(call[0] == "PUT" and call[2] > 256 << 10 for call in bucket.calls)
    fs.verdict(
        down == 1 and refused > 0,
        "%d uploads refused over 70 s, %.0f MiB local under a limit of 16; archive_down is %s, archive_damage_total %s"
        % (refused, local / 2**20, down, damage),
    )
