"""P129, P162: with an archive that cannot be reached, files stay local and writes go on. An endpoint whose port has one digit
too many (http://HOST:90000) is accepted, and the nodes run, until the log first passes local_mb. Then all three log nodes end.
control: a wrong port that is in range, where nothing listens."""

import os

from backup_lib import CONTROL, edit_cluster_file, restart_logs, set_up
from fs import T0, Cluster, alive, checkin, launcher, until, verdict

bin = launcher()
with set_up(), Cluster(bin, "--memory-gb", "4.5", "--partitions", "1") as c:
    with open(os.path.join(c.dir, "cluster.json")) as f:
        sound = f.read()
    edit_cluster_file(
        c,
        archive={
            "east": {
                "local_mb": 16,
                "endpoint": "http://127.0.0.1:%d" % (9 if CONTROL else 90000),
                "region": "us-east-1",
                "bucket": "feeds",
                "access_key": "a",
                "secret_key": "b",
            }
        },
    )
    if not CONTROL and c.run("nodes", "list").returncode == 2:
        with open(os.path.join(c.dir, "cluster.json"), "w") as f:
            f.write(sound)
        verdict(True, "the file is refused")
    restart_logs(c, "east")
    logs = c.names("east", "log")
    ended = lambda: [n for n in logs if not alive(c.node(n)["pid"])]
    for megabyte in range(30):
        if not ended():
            c.post(
                [{"id": 50 * megabyte + i, "actor": 5, "time": T0, "type": "edit", "post": {"author": 5, "id": 10**9}, "text": "x" * 20000} for i in range(50)]
            )
    until(lambda: len(ended()) == 3, 10)
    why = [line for n in ended()[:1] for line in c.log(n).split("\n") if "ERROR" in line or "Exception" in line][:2]
    verdict(not ended(), "ended: %s; a write now gets %d; %s" % (ended(), c.post([checkin(1, 1)])[0], why))
