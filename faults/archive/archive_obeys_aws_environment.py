"""The S3 client should take every setting from the cluster file, but the SDK's own variables switch it off or stop the node."""

import fs
import s3mock

bucket = s3mock.Bucket()
with s3mock.LoneNode(fs.launcher()) as node:
    assert node.probe(bucket, bucket.setting(64))[0] == "works"
    got = {
        "%s=%s" % pair: node.probe(bucket, bucket.setting(64), dict([pair]))[0]
        for pair in (("AWS_USE_FIPS_ENDPOINT", "true"), ("AWS_USE_DUALSTACK_ENDPOINT", "true"), ("AWS_USE_DUALSTACK_ENDPOINT", "1"))
    }
    fs.verdict(set(got.values()) == {"works"}, "the archive under each variable: %s" % got)
