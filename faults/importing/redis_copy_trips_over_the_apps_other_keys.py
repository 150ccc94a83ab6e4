"""`move.py copy` makes events of the three shapes of key that it names, and leaves an app's other keys alone.

Usage: SCRIPT bin/feedshift [control]. Needs redis-server, and /usr/bin/python3 with redis.
The database also has a set `following:1:requests`, and then a cache's key that is not UTF-8. In the control there is no such set, and the key is `cache:abc`.
A copy that refuses the set by its name passes.
"""

import os
import subprocess
import time

from apps_lib import Dev, folder, running, shipped
from operator_lib import main

PORT = 7001


def redis(line):
    subprocess.run(["redis-cli", "-p", str(PORT)], input=line, capture_output=True, text=True, timeout=60, check=True)


def body(bin, control):
    with folder() as top, Dev(bin, top, "--dir", top + "/dev") as dev:
        with running(["redis-server", "--bind", "127.0.0.1", "--port", str(PORT), "--dir", top], PORT, stdout=subprocess.DEVNULL):
            move = "/usr/bin/python3 " + shipped(bin, "docs/redis/move.py")
            step4 = "%s copy > rows.ndjson && %s import --partial rows.ndjson --dir dev --dc east" % (move, bin)

            def run(line):
                return subprocess.run(line, shell=True, cwd=top, env=dict(os.environ, REDIS_URL="redis://127.0.0.1:%d" % PORT), capture_output=True, text=True)

            wrong = []
            redis("SADD following:1 2\n" + ("" if control else "SADD following:1:requests 3\n"))
            run(move + " begin").check_returncode()
            first = run(step4)
            time.sleep(1)
            followed = sorted(item["user"] for item in dev.get("/v1/users/1/following")[1]["items"])
            if followed != ["2"] and not (first.returncode and "following:1:requests" in first.stderr):
                wrong.append("step 4 exits with %d, and user 1 follows %s where Redis has only 2" % (first.returncode, followed))
            redis('DEL following:1:requests\nSET "cache:%s" x\n' % ("abc" if control else "\\xac\\xed\\x00\\x05"))
            second = run(step4)
            if second.returncode:
                wrong.append("with a binary key elsewhere, the copy ends with " + second.stderr.strip().split("\n")[-1])
            return not wrong, "; ".join(wrong) or "the other keys were left alone"


main(body)
