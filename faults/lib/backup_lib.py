"""Shared helper for the scripts about backups and the archive."""

import contextlib
import json
import os
import sys
import traceback

import s3mock

CONTROL = "control" in sys.argv[2:]


@contextlib.contextmanager
def set_up():
    """Any failure inside is one of the set-up, and exits with 2."""
    try:
        yield
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED", flush=True)
        sys.exit(2)


def must(result):
    if result.returncode:
        raise RuntimeError("%r: exit %d: %s" % (result.args[1:], result.returncode, result.stderr[-400:]))
    return result


def last_line(result):
    return (result.stderr.strip() or result.stdout.strip()).split("\n")[-1]


def edit_cluster_file(c, **fields):
    file = dict(c.file, **fields)
    path = os.path.join(c.dir, "cluster.json")
    with open(path + ".edit", "w") as f:
        json.dump(file, f)
    os.chmod(path + ".edit", 0o600)
    os.rename(path + ".edit", path)


def restart_logs(c, *dcs):
    c.kill(*[n for dc in dcs for n in c.names(dc, "log")])
    c.up()


def quick_bucket():
    bucket = s3mock.Bucket()
    bucket.server.RequestHandlerClass.disable_nagle_algorithm = True
    return bucket


def like(actor, id, time, post=1):
    return {"id": id, "actor": actor, "time": time, "type": "like", "post": {"author": 7000, "id": post}}
