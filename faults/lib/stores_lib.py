"""Small helpers for the scripts beside this file."""

import json
import os
import sys
import threading
import time
import traceback

from fs import alive, until


def is_control():
    return "control" in sys.argv[2:]


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def run(main):
    """Runs main(), and exits with 2 if its set-up fails."""
    try:
        main()
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED", flush=True)
        sys.exit(2)


def load(c, count, line, dc="east", per_request=10000, writers=4, seconds=240):
    """Saves line(0) ... line(count - 1), each an event as JSON text. It repeats what gets 429 or 503."""
    starts, failures = iter(range(0, count, per_request)), []

    def writer(gateway):
        for start in starts:
            body = "\n".join(map(line, range(start, min(count, start + per_request)))).encode()
            end = time.time() + seconds
            while not failures:
                status, answer, _ = c.post(body, gateway, timeout=30)
                if status == 200:
                    break
                if status not in (0, 429, 503) or time.time() > end:
                    failures.append((status, answer))
                time.sleep(0.2)

    threads = [threading.Thread(target=writer, args=("%s-gateway-%d" % (dc, i % 2 + 1),)) for i in range(writers)]
    [t.start() for t in threads]
    [t.join() for t in threads]
    if failures:
        raise RuntimeError("could not save: %r" % (failures[0],))


def migrate(c, command, body=None, dc="east"):
    if not until(lambda: c.call("POST", "/v1/admin/migration/" + command, body or {}, dc + "-gateway-1")[0] == 202, 30):
        raise RuntimeError("the cluster did not take " + command)


def shards(c, dc="east"):
    status, body, _ = c.get("/v1/admin/migration", dc + "-gateway-1")
    return body["shards"] if status == 200 else []


def states(c, dc="east"):
    return sorted({s["state"] for s in shards(c, dc)})


def dead(c):
    return [n["name"] for n in c.file["nodes"] if not alive(n["pid"])]


def set_node(c, name, **fields):
    """Edits a node's settings in the cluster file. They count from its next start."""
    file = c.file
    next(n for n in file["nodes"] if n["name"] == name).update(fields)
    path = os.path.join(c.dir, "cluster.json")
    with open(os.open(path + ".new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as f:
        json.dump(file, f)
    os.rename(path + ".new", path)
