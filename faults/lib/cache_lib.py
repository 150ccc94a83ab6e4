"""A steady load of ordinary events, and a look at the row nodes that have to hold them."""

import collections
import json
import os
import random
import re
import resource
import sys
import threading
import time

from fs import until

CONTROL = sys.argv[2:3] == ["control"]
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def now():
    return int(time.time() * 1000)


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def set_nodes(c, settings):
    """Changes nodes' settings in the cluster file, by name, and restarts those nodes."""
    file, names = c.file, list(settings)
    for n in file["nodes"]:
        n.update(settings.get(n["name"], {}))
    path = os.path.join(c.dir, "cluster.json")
    with open(os.open(path + ".new", os.O_WRONLY | os.O_CREAT, 0o600), "w") as f:
        json.dump(file, f)
    os.rename(path + ".new", path)
    c.kill(*names)
    r = c.run("local", "up")
    assert r.returncode == 0, r.stderr


def metrics(c, name):
    status, text, _ = c.get("/v1/admin/nodes/%s/metrics" % name, name[:4] + "-gateway-1")
    out = collections.Counter()
    for line in text.splitlines() if status == 200 else []:
        if line and line[0] != "#":
            out[re.split(r"[{ ]", line)[0]] += float(line.rsplit(" ", 1)[1])
    return out


def cpu_seconds(c, name):
    with open("/proc/%d/stat" % c.node(name)["pid"]) as f:
        fields = f.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def ordinary_events(rng, count):
    """Four short reviews, a follow and five likes in every ten, by 200,000 users."""
    lines = []
    for i in range(count):
        head = '{"id":%d,"actor":%d,"time":%d,' % (rng.getrandbits(62), rng.randrange(200000), now())
        if i % 10 < 4:
            lines.append(head + '"type":"review","rating":3,"restaurant":%d,"text":"%s"}' % (1000 + rng.randrange(50000), rng.randbytes(60).hex()))
        elif i % 10 < 5:
            lines.append(head + '"type":"follow","user":%d}' % (200000 + rng.randrange(10**6)))
        else:
            lines.append(head + '"type":"like","post":{"author":%d,"id":%d}}' % (rng.randrange(200000), rng.getrandbits(62)))
    return "\n".join(lines).encode()


def load(c, seconds, most_per_second):
    """Sends ordinary events from three callers, who obey refusals. Gives the number that were saved."""
    start, saved = time.time(), []

    def caller(seed):
        rng, sent = random.Random(seed), 0
        while time.time() < start + seconds:
            body = ordinary_events(rng, 2000)
            assert until(lambda: c.post(body)[0] == 200, 60, 1), "could not save"
            saved.append(2000)
            sent += 2000
            time.sleep(max(0, start + 3 * sent / most_per_second - time.time()))

    callers = [threading.Thread(target=caller, args=(i,)) for i in range(3)]
    for t in callers:
        t.start()
    for t in callers:
        t.join()
    return sum(saved)
