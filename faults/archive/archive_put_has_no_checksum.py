"""S3 refuses a PutObject with no Content-MD5 or x-amz-checksum-* once the bucket has a default Object Lock retention."""

import fs
import s3mock


def locked(h, body):
    names = [k.lower() for k in h.headers]
    if not any(k == "content-md5" or k.startswith("x-amz-checksum-") or k == "x-amz-trailer" for k in names):
        return h.refuse(400, "InvalidRequest", "a locked bucket needs a checksum header")


bucket = s3mock.Bucket()
bucket.on_put = locked
with s3mock.LoneNode(fs.launcher()) as node:
    state, _ = node.probe(bucket, bucket.setting(64))
    fs.verdict(state == "works", "against a bucket that wants a checksum on each upload, the archive is: " + state)
